#!/usr/bin/env bash
# storm.sh KINDS SECONDS: random faults under as much load as the cores give, with an archive and real power cuts.
# RATE, REPLICAS, WINDOW, TENANTS, ERASE (ms), READS (ms), SEED, PAD=1 (large records), LAG=1 (fetches the backup) and EXPORT=1 are its settings.
export KINDS=$1 SECS=$2
. "$(dirname "$0")/enter.inc"
enter $((SECS + 240)) <<'EOF'
from busy import *
import re
E = os.environ.get
rnd = random.Random(int(E("SEED", "1")))
weed = bucket()
T = ["north"] + ["t%d" % i for i in range(1, int(E("TENANTS", "7")))]
class Cluster(Cluster):
    def rc(self, *words, **more):
        r = super().rc(*words, **more)
        if words[0] == "init": self.made = r.stdout + r.stderr
        return r
k = Cluster(int(E("REPLICAS", "3")), 2, ["--window", E("WINDOW", "8MiB"), "--archive", ARCHIVE], disks=True).up(T)
if E("PAD"): put("pad", 1)
checker = load(k, T, "-rate", E("RATE", "6000"), "-erase", E("ERASE", "0"), "-reads", E("READS", "200"))
watch(k, 3)
stats = {}
def do(what, *a):
    say(what, *a); stats[what] = stats.get(what, 0) + 1
    return getattr(k, what)(*a)
nap = lambda most=2: time.sleep(rnd.choice([0.02, 0.1, 0.4, 1, most]) * rnd.random() * 1.5)
lead = lambda: next((l for l in k.L if metrics(l).get("leader")), k.L[0])
def few(): return list({rnd.choice([lead(), rnd.choice(k.L)])} | set(rnd.sample(k.L, len(k.L) // 2 - 1)))
def calm(): time.sleep(3)
def power(): m = few(); do("power_cut", *m); nap(4); do("start", *m)
def away(): m = few(); do("power_cut", *m); time.sleep(8 + 10 * rnd.random()); do("start", *m)
def twice():
    m = few()
    for _ in range(4): do("power_cut", *m); nap(); do("start", *m); time.sleep(rnd.random() * 2)
def dark():
    m = k.L + k.C * rnd.randint(0, 1); do("power_cut", *m); rnd.shuffle(m); do("start", *m)
def darker():
    for _ in range(3): dark(); time.sleep(rnd.random() * 4)
def darkwipe():
    m = few(); do("power_cut", *k.L); say("wipe", m); [shutil.rmtree(k.data(n)) for n in m]; do("start", *k.L)
def wipe():
    m = few(); do("crash", *m); say("wipe", m); [shutil.rmtree(k.data(n)) for n in m]; do("start", *m)
    if rnd.random() < 0.5: time.sleep(rnd.random() * 3); do("power_cut", *m); do("start", *m)
def pause(): m = few(); do("freeze", *m); nap(6); do("thaw", *m)
def cut(): m = few(); do("cut", (m + k.C[:rnd.randint(0, 1)], [n for n in k.L if n not in m])); nap(6); do("cut")
def coord(): c = rnd.choice(k.C); do("power_cut", c); nap(); do("start", c)
def relay():
    for n in rnd.sample(k.L, len(k.L)): do("power_cut", n); do("start", n); time.sleep(rnd.random() * 2)
def fetch():
    """A recovery would have all but the last few seconds."""
    before = counts()["returned"]; time.sleep(6); sh("rm -rf fetched")
    r = k.rc("backup", "fetch", ARCHIVE, "fetched", "--recovery-key", "cluster/recovery.key", "--json"); say("fetch", r.returncode, " ".join((r.stdout + r.stderr).split())[-300:])
    r = k.rc("backup", "check", "fetched", "--archive", ARCHIVE, "--json", "--part", "1/8"); say("check", r.returncode, before, " ".join((r.stdout + r.stderr).split())[-300:]); sh("rm -rf fetched")
def folder():
    r = k.rc("backup", "folder", "--credentials", k.creds("l1"), "--archive", ARCHIVE, "--json"); say("backup", r.returncode, " ".join((r.stdout + r.stderr).split())[-300:])
k.torn = lambda *m: torn_cut(k, m, rnd)
def torn(): m = few(); do("torn", *m); nap(); do("start", *m)
def torndark(): m = k.L + k.C * rnd.randint(0, 1); do("torn", *m); do("start", *m)
def torntwice(): torndark(); time.sleep(rnd.random() * 3); torndark()
def tornbeside():
    m = few(); do("power_cut", *m); time.sleep(2); rest = [n for n in k.L if n not in m]; do("torn", *rest); do("start", *rest)
    if not serves(15): say("NO VERDICT beside", m, k.as_replica("status").stdout)
    do("start", *m)
def tornwipe(): m = few(); do("torn", *k.L); say("wipe", m); [shutil.rmtree(k.data(n)) for n in m]; do("start", *k.L)
def old():
    m = few(); k.freeze(*m)
    for n in m: sh(f"mkdir old-{n}; cp -a --sparse=always {k.data(n)} {k.creds(n)} old-{n}/")
    k.thaw(*m); time.sleep(3); cut = rnd.choice([m, k.L]); do("torn", *cut); say("put back", m)
    for n in m: sh(f"rm -rf {k.data(n)}; cp -a old-{n}/data {k.data(n)}" + f"; rm -rf {k.creds(n)}; cp -a old-{n}/node {k.creds(n)}" * rnd.randint(0, 1) + f"; rm -rf old-{n}; sync -f m/{n}-data m/{n}-creds")
    do("start", *cut)
def exports():
    """An auditor of the last tenant keeps adding to an export, and holds it to the first checkpoint."""
    key, t = re.search(r"ed25519:[\w-]{43}", k.made).group(), ["--tenant", T[-1]]
    words = lambda r: " ".join((r.stdout + r.stderr).split())[-250:]
    put("first.checkpoint", must("no checkpoint", lambda: time.sleep(3) or k.rc("audit", "checkpoint", *t).stdout))
    while True:
        time.sleep(8)
        if (r := k.rc("audit", "export", "export.jsonl", *t, timeout=120)).returncode: say("EXPORT failed", r.returncode, words(r)); continue
        if (r := k.rc("audit", "prove", "first.checkpoint", "export.jsonl", *t)).returncode == 0:
            put("proof.json", r.stdout); r = k.rc("verify", "export.jsonl", "--key", key, "--kept", "first.checkpoint", "--proof", "proof.json")
        say("EXPORT", r.returncode, words(r))
        if r.returncode == 3: open("violations", "a").write("export: " + words(r) + "\n")
if E("EXPORT"): threading.Thread(target=exports, daemon=True).start()
def lag():
    import datetime
    while True:
        time.sleep(4); began = time.time(); shutil.rmtree("lagged", ignore_errors=True)
        r = k.rc("backup", "fetch", ARCHIVE, "lagged", "--recovery-key", "cluster/recovery.key", "--json")
        if r.returncode: say("FETCH failed", " ".join((r.stdout + r.stderr).split())[-300:]); continue
        f = json.loads(r.stdout); say("FETCH is %.1f s behind" % (began - datetime.datetime.fromisoformat(f["as_of"]).timestamp()), f["entries"], f.get("faults", ""))
if E("LAG"): threading.Thread(target=lag, daemon=True).start()
time.sleep(5)
until, stalled = time.time() + int(E("SECS")), None
while time.time() < until and not stalled:
    kind = rnd.choice(E("KINDS").split(",")); say("==", kind); globals()[kind](); began = time.time()
    if not (serves(40) and within(60, lambda: well(k) or time.sleep(1))):
        stalled = kind; print(k.as_replica("status").stdout, k.rc("status").stdout, flush=True)
    say("well after %.1f s" % (time.time() - began))
    for n, p in list(k.procs.items()):
        if p.poll() is not None: say("DIED", n); stalled = "a node ended"
    time.sleep(rnd.random() * 4)
sh("du -sm images s3")
put("finish", "now" if stalled else "")
checker.wait(200)
for key, n in sorted(counts().items()): print("  ", n, key)
if os.path.exists("erasures") and not stalled:
    made = [l.split() for l in open("erasures")]
    gone = [e[2] for e in made if e[2][0] == "u" and k.call("c1", "/v1/audit/erasures/" + e[1], tenant=e[0])[1].get("purged")]
    say(len(made), "erasures, and", len(gone), "unique subjects are purged")
    if left := gone and traces(k, gone): open("violations", "a").write("purged data is left: %s\n" % left[:5])
say(stats); print(k.rc("status").stdout[-1500:], flush=True)
if stalled: broken("it stalled after " + stalled)
if os.path.exists("violations"): broken(open("violations").readline())
if checker.returncode: setup_failed("the checker ended")
held("the record is sound")
EOF

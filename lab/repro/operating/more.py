"""What these cases add to rig.py."""
from rig import *
import rig


def store(lock=0):
    """Starts store.py as the archive, or SeaweedFS with STORE=weed."""
    if os.environ.get("STORE") == "weed": return bucket()
    open("lock", "w").write(str(lock))
    nodes["s3"] = subprocess.Popen([sys.executable, os.path.join(os.path.dirname(__file__), "store.py")], stderr=open("s3.log", "a"))
    must("the store", lambda: s3("GET", "/packs?list-type=2")[0] == 200)
    archive[:] = ["--archive", f"http://{S3}/packs"]


def everyone(): return replicas + coordinators + verifiers


def image(name):
    """Copies every stopped node's disk."""
    os.mkdir(name); subprocess.run(["cp", "-a", "data", "cluster", name], check=True)


def boot(name):
    """Puts such an image back. Files keep their inodes, as in a block-level image."""
    for top in "data", "cluster":
        for folder, subs, files in os.walk(top, topdown=False):
            for f in files: os.path.exists(f"{name}/{folder}/{f}") or os.remove(f"{folder}/{f}")
            if not os.path.exists(f"{name}/{folder}"): os.rmdir(folder)
        subprocess.run(["cp", "-a", f"{name}/{top}", "."], check=True)


def new_key(tenant="north"):
    made = json.loads(must("a key", lambda: rc("api-keys", "create", "--tenant", tenant, "--scope", "check,audit", "--json").stdout))
    return made["id"], made.get("key") or made["secret"]


def works(key): return call(key[1], "GET", "/v1/audit", limit=1)[0]


def compare(erased=(), tenant="north"):
    """Compares the audit log with the verdicts that were returned, and returns what is wrong."""
    before = [r for r in returned if r["tenant"] == tenant]
    log, problem = audit(tenant, patience=20)
    if problem: return [problem]
    by, wrong = {v["challenge"]: v for v in log}, {}
    for r in before:
        v = by.get(r["challenge"])
        what = ("lost" if not v else "renumbered" if v["seq"] != r["seq"] else
                "whole though erased" if r["subject"] in erased and v.get("subject") else "redacted unasked" if r["subject"] not in erased and not v.get("subject") else "")
        if what: wrong[what, r["subject"]] = wrong.get((what, r["subject"]), 0) + 1
    return [f"{n} of {s}'s verdicts are {what}" for (what, s), n in wrong.items()]


def recover(*more, source=None, folder="recovered"):
    """The runbook's recovery, after the loss of every replica and coordinator."""
    crash(*replicas, *coordinators); wipe(*replicas)
    r = show("recover", source or archive[1], folder, "--recovery-key", "cluster/recovery.key", "--data", "data/l1", "--accept-loss", *more)
    if r.returncode: return r
    new = os.listdir(folder + "/nodes")
    stop(*new)
    for n in new: shutil.rmtree("cluster/nodes/" + n, ignore_errors=True); os.rename(f"{folder}/nodes/{n}", "cluster/nodes/" + n)
    if "--keep-authority" not in more: shutil.copy(folder + "/ca.pem", "cluster/ca.pem"); local.__dict__.clear()
    start(*new)
    return r


def restore(n, *more, folder="survivor"):
    """Steps 2 to 4 of the runbook's restore."""
    stop(*replicas); wipe(*replicas)
    r = show("restore", folder, *creds(n), "--data", "data/" + n, *archive, *more)
    if r.returncode: return r
    start(n)
    if archive: take_archive(n, *[m for m in more if m == "--accept-loss"])
    for other in replicas:
        if other == n: continue
        must("a token", lambda: invite("replica", "replace", other))
        if (j := join(other)).returncode: setup_failed("the join: " + out(j))
        start(other)
    return r


def relay(listen, to):
    """Passes connections on, between a (host, port) and the path of a socket, which reaches across networks."""
    import socket
    new = lambda address: socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
    server = new(listen); server.bind(listen); server.listen(512)
    def pump(a, b):
        try:
            while data := a.recv(1 << 16): b.sendall(data)
            b.shutdown(socket.SHUT_WR)
        except OSError: pass
    def accept():
        while True:
            a, b = server.accept()[0], new(to); b.connect(to)
            for pair in (a, b), (b, a): threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()

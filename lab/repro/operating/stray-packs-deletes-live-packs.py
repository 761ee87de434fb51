from more import *

store(); up(3, "--window", "64KiB")
load(600, lambda i: ("north", "alice"))
backed_up(); stop(*coordinators, *verifiers, *replicas); image("earlier"); kept = list(returned)

say("the time that is given up")
start(*everyone()); must("a verdict", serves)
before = sum(o.endswith(".pack") for o in objects())
load(2500, lambda i: ("north", "later"))
must("its packs", lambda: sum(o.endswith(".pack") for o in objects()) > before + 25)
stop(*coordinators, *verifiers, *replicas); boot("earlier"); returned[:] = kept

start(*everyone())
must("the loss to be reported", lambda: "rolled back" in out(rc("replica", "status", *creds("l1"))))
if take_archive("l1", "--accept-loss", "--from-clone" if os.environ.get("MODE") == "clone" else "--from-rollback").returncode: setup_failed("take-archive")
must("a verdict", serves); backed_up()
if wrong := compare(): setup_failed("before the deletion: %s" % wrong)
say("the audit log has all", len(returned), "verdicts")

open("bucket-far", "w")
checks = threading.Thread(target=lambda: (time.sleep(2.5), load(500, lambda i: ("north", "bob"))))
if not CONTROL: checks.start()
r = show("replica", "stray-packs", *creds("l1"), *archive, "--delete")
if r.returncode not in (0, 4) and "should be gone" not in r.stderr: setup_failed("stray-packs")  # That is the same race, the other way round.
if CONTROL: checks.start()
checks.join(); os.remove("bucket-far"); time.sleep(10)

if not (wrong := compare()): held("the audit log is whole")
deleted = set(re.findall(r"DELETE /packs/(\w+\.pack)", open("s3.log").read())) - set(objects())
needed = {name for n in replicas + coordinators for name in re.findall(r"\w{64}\.pack", open(n + ".log").read())} & deleted
say("deleted packs that the replicas miss:", sorted(needed), "; on their disks:", [f for name in needed for f in glob.glob("data/*/*/" + name)])
broken("after stray-packs --delete the audit log gives: " + "; ".join(wrong))

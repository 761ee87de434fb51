from more import *

IDLE = os.environ.get("MODE") == "idle"
if os.environ.get("IN_CLONE"):  # in a network of its own, from which only the bucket is in reach
    subprocess.run("ip link set lo up", shell=True)
    relay(("127.0.78.1", 8333), "../s3.socket")
    flags[:], replicas[:], archive[:], keys["north"] = ["--window", "64KiB"], ["l1", "l2", "l3"], ["--archive", f"http://{S3}/packs"], open("../north.key").read()
    start(*everyone()); must("the clone", serves)
    if not IDLE:
        erase("north", "alice", 1)  # It gets retry-later, and takes effect.
        must("the clone's erasure", lambda: audit("north", subject="alice") == ([], None))
    open("ready", "w")
    within(999, lambda: os.path.exists("stop")); stop(*everyone()); held("the clone has stopped")

store(); up(3, "--window", "64KiB")
load(600, lambda i: ("north", ["alice", "bob", "carol"][i % 3]))
backed_up(); stop(*coordinators, *verifiers, *replicas); image("clone")
relay("s3.socket", ("127.0.78.1", 8333))
clone = subprocess.Popen(["unshare", "-n", sys.executable, "-u", __file__], cwd="clone", env=os.environ | {"IN_CLONE": "1"})
must("the clone", lambda: os.path.exists("clone/ready"), 150)

say("the real cluster starts again")
start(*everyone()); must("a verdict", serves)
load(50, lambda i: ("north", "dave"))
erasure = must("the real erasure", lambda: erase("north", "carol"))
must("status to ask for take-archive", lambda: "take-archive" in out(rc("status")))
if wrong := compare(["carol"]): setup_failed("before take-archive: %s" % wrong)
say("the real ledger is whole, and status asks for take-archive")
if CONTROL: open("clone/stop", "w"); clone.wait()
take_archive("l1")

well = within(60, lambda: purged("north", erasure) and healthy(), 2)
time.sleep(10)
wrong, found = compare(["carol"]), audit("north", subject="alice", patience=5)
say("a search for alice gives", len(found[0]), "of 200 verdicts;", found[1])
if not (well and healthy()): wrong += ["status fails: " + next((" ".join(l.split())[:300] for l in out(rc("status")).splitlines() if "cannot" in l), "")]
if not erase("north", "nobody", 15): wrong += ["erasures get retry-later"]
if wrong:
    say("the clone is stopped, and disowned")
    open("clone/stop", "w"); clone.wait(); take_archive("l1", "--accept-loss", "--from-clone")
    say("what is wrong for good:", compare(["carol"]))
    broken("after take-archive in the real ledger, " + "; ".join(wrong))
held("the real ledger is whole, and has the archive")

from rig import *

SUBJECT = "alice-to-be-erased"


def add(name, *more):
    if not invite("replica", "add", name, "--address", ip(name) + ":7400", *more) or join(name).returncode:
        setup_failed("the join of " + name)
    start(name)


def holding(node):
    return [f for f in glob.glob(f"data/{node}/**", recursive=True) if os.path.isfile(f) and SUBJECT.encode() in open(f, "rb").read()]


def members():
    return [m["name"] for m in json.loads(rc("replica", "status", *creds("l1"), "--json").stdout or "{}").get("members", [])]


up(3)
add("l4", "--spare")
load(50, lambda i: ("north", SUBJECT))
crash("l3")
within(400, lambda: holding("l4"), 0.02) or setup_failed("no spare came")  # It must crash before it is given the vote.
crash("l4")
start("l3")
must("the end of the replacement", lambda: members() == replicas, 400)
add("l5")
replicas.append("l5")
chosen = "l1" if CONTROL else "l5"
must("the choice of a leader", lambda: ok("replica", "lead", chosen, *creds("l1")) and leader() == chosen)
start("l4")

erasure = erase("north", SUBJECT)
if not within(60, lambda: purged("north", erasure)):
    show("status")
    crash("l4")
    wipe("l4")
    start("l4")
    mended = within(30, lambda: purged("north", erasure))
    broken(f"no erasure is called purged, and emptying the spare's folder, as the status asks, {'mends' if mended else 'does not mend'} that")
if left := holding("l?"):
    broken(f"the erasure is purged, but the subject's verdicts are in {left}")
held("no disk has the subject")

from more import *

LOCK = 30  # seconds, for a real store's days
store(lock=LOCK); up(3, "--window", "64KiB")
load(100, lambda i: ("north", "alice"))
background(lambda: ("north", "bob"), threads=1, pause=0.05)
erasure, since = erase("north", "alice"), time.time()
def move(): CONTROL or show("replica", "lead", next(n for n in replicas if n != leader()), *creds("l1"))
def complaint(): return next((" ".join(l.split())[:330] for l in out(rc("status")).splitlines() if "locked" in l), "")

if os.environ.get("MODE") == "pending":
    while time.time() < since + 5 * LOCK:
        if within(LOCK * 2 / 3, lambda: purged("north", erasure), 1): held("purged after %.0f s" % (time.time() - since))
        move()
    broken("not purged after five times the lock, under leaders that each lasted six times the bound on late uploads: " + complaint())

must("the purge", lambda: purged("north", erasure), 150); must("a healthy cluster", healthy)
say("purged"); time.sleep(10)
move(); time.sleep(15)
if purged("north", erasure) and healthy(): held("it is still purged")
m, said = metrics(leader()), complaint()
say("pending_removals", m.get("pending_removals"), "archive_failing", m.get("archive_failing"))
broken(f"15 s after a change of leader the erasure has purged={purged('north', erasure)}, and status says: {said}")

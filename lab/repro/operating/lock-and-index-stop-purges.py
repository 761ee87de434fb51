from more import *

LOCK = 20  # seconds, for a real store's days
store(lock=LOCK); up(3, "--window", "64KiB", tenants=("south", "north"))
load(10, lambda i: ("north", "alice")); load(1000, lambda i: ("south", "bob"))
must("a search index", lambda: any(o.startswith("shards/") for o in objects()))
time.sleep(LOCK + 5)
if not CONTROL: background(lambda: ("south", "bob"), threads=3, pause=0.03)
erasure, since, leads = erase("north", "alice"), time.time(), leader()
if within(7 * LOCK, lambda: purged("north", erasure), 2): held("purged after %.0f s" % (time.time() - since))
if leader() != leads: setup_failed("the lead has moved")
said = next((" ".join(l.split())[:330] for l in out(rc("status")).splitlines() if "cannot" in l), "")
broken(f"after seven times the lock the only erasure is not purged, and status says: {said}")

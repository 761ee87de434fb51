from more import *

store(); up(3, "--window", "64KiB", tenants=("south", "north"))
load(50, lambda i: ("north", "alice"))
backed_up(); stop(*coordinators, *verifiers, *replicas); image("earlier")

say("the time that is given up")
start(*everyone()); must("a verdict", serves)
load(200, lambda i: ("north", "alice")); load(800, lambda i: ("south", "bob"))
packs = lambda: sum(o.endswith(".pack") for o in objects())
must("packs in the archive", lambda: packs() > 8); time.sleep(8); backed_up()
stop(*coordinators, *verifiers, *replicas); boot("earlier")

start(*everyone())
must("the loss to be reported", lambda: "rolled back" in out(rc("replica", "status", *creds("l1"))))
if show("backup", "fetch", archive[1], "fetched", "--recovery-key", "cluster/recovery.key").returncode: setup_failed("the fetch")
if not re.search("needs .* packs in the archive", out(rc("backup", "check", "fetched"))): setup_failed("the copy has the verdicts itself")
if take_archive("l1", "--accept-loss", "--from-rollback").returncode: setup_failed("take-archive")
must("a verdict", lambda: check("north" if CONTROL else "south", "probe")); backed_up()

def whole(): return rc("backup", "audit", "fetched", *archive, "--tenant", "north").stdout.count('"alice"')
before, erasure = whole(), must("the erasure", lambda: erase("north", "alice"))
if not within(90, lambda: purged("north", erasure), 1): show("status"); held("it is not called purged")
say(call("north", "GET", "/v1/audit/erasures/" + erasure)[1], "whole in the bucket's packs before:", before)
if left := whole(): broken(f"the erasure is purged, and the bucket's stray packs still have {left} of alice's {before} verdicts whole")
held("none is left")

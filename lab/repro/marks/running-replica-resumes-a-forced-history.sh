#!/bin/bash
# A replica and a coordinator are cut off from all else, and keep running. The other two replicas are forced, and serve.
# One of those then returns on an old disk, beside the first. That coordinator hears no verifier, and must serve nothing.
# RIGS names the folder of the testers' scripts. CONTROL=1 restarts the replica that was cut off, which ends the ledger's epoch.
# RESTORE=1 has no old disk: one replica is down and another cut off, and the third is restored.
. "${RIGS:-$(dirname "$0")/..}/marks/enter.inc"
enter 260 <<'PY'
from disks import *
k = Cluster(3, 2).up()
lead(k, "l3"), k.stop("l1")
must("l1 is not suspended", lambda: "suspended" in k.as_replica("status").stdout), time.sleep(3)
old, new = ["l3", "c2"], ["l1", "c1"] + k.V
if os.environ.get("RESTORE"):
    k.power_cut("l2"), k.cut((old, new)), drop(("127.0.0.1", ip("l3"))), k.start("l1"), time.sleep(3)
    say(last_line(k.rc("backup", "survivor", "--credentials", k.creds("l1"), "--survivor")))
    k.stop("l1"), sh("mv %s lost" % k.data("l1"))
    say(last_line(k.rc("restore", "survivor", "--credentials", k.creds("l1"), "--data", k.data("l1"), "--accept-loss", "--without-coordinator", "c1,c2",
                       "--without-list", "l2,l3", "--stopped", "l3")))
    k.start("l1")
    for n in "l2", "l3":  # A restored ledger gives no verdict until a majority have copied it.
        must(n + " is not removed", lambda: k.rc("replica", "remove", n, "--url", url("c1"), "--wait", "10s").returncode == 0 or "l1" in (now := k.members()) and n not in now)
    returned = verdicts(k, "c1", 10)
else:
    snapshot(k, "old", "l2")
    k.cut((old, new + ["l2"])), drop(("127.0.0.1", ip("l3"))), k.stop("l2"), k.start("l1", "l2"), time.sleep(4)
    must("no force", lambda: k.as_replica("force", "--accept-loss", "--without-coordinator", "c2").returncode == 0)
    returned = verdicts(k, "c1", 10)
    time.sleep(3), put_back(k, "old", "l2")
if CONTROL:
    k.power_cut("l3")
k.cut((old + ["l2"], new)), drop(("127.0.0.1", ip("l1"))), k.start("l2", "l3")
must("the replaced ledger has no leader", lambda: '"leads":true' in k.rc("replica", "status", "--json", "--credentials", k.creds("l3")).stdout.replace(" ", ""))
log = within(25, lambda: k.audit("c2"))
if log is not None:
    broken("c2's audit log lacks the returned verdicts %s. A check there gets %s" % (lacking(log, returned), "a verdict" if k.check("c2") else k.last))
if "answering nothing" not in open("c2.log").read():
    setup_failed("c2 serves nothing, but not for want of a witness: %s" % k.last.get("detail"))
held("the replaced ledger serves nobody")
PY

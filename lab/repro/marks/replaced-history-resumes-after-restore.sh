#!/bin/bash
# Two replicas lose power, and the operator restores from the third, as the runbook says. The two return
# while that one is cut off. No coordinator may serve from them, or the replaced history serves beside the restored one.
# The tester's script required that the two wait for the third. They may elect a leader, so long as their coordinators lack witnesses.
# RIGS names the folder of the testers' scripts. CONTROL=1 lets them return with no cut.
. "${RIGS:-$(dirname "$0")/..}/marks/enter.inc"
enter <<'PY'
from disks import *
k = Cluster(3, 3).up()
lead(k, "l2")
old, new = ["l2", "l3", "c2", "c3"] + k.V[2:], ["l1", "c1"] + k.V[:2]
say("a partition, and then the larger side loses power")
k.cut((old, new)), time.sleep(5), k.power_cut(*old)
say(last_line(k.rc("backup", "survivor", "--credentials", k.creds("l1"), "--survivor")))
k.stop("l1"), sh("mv %s lost" % k.data("l1"))
say(last_line(k.rc("restore", "survivor", "--credentials", k.creds("l1"), "--data", k.data("l1"), "--accept-loss", "--without-list", "l2,l3")))
k.start("l1")
without_witness(k, "c1")
for n in "l2", "l3":  # A restored ledger gives no verdict until a majority have copied it.
    must(n + " is not removed", lambda: k.rc("replica", "remove", n, "--url", url("c1"), "--wait", "10s").returncode == 0 or "l1" in (now := k.members()) and n not in now)
returned = verdicts(k, "c1", 10)
if CONTROL:
    k.cut()
k.start(*old)
drop(("127.0.0.1", ip("l1")))  # Otherwise `replica status` lists only the restored ledger.
log = within(25, lambda: k.audit("c2"))
if log is None and (k.procs["c2"].poll() is not None or "answering nothing" not in open("c2.log").read()):
    setup_failed("c2 serves nothing, but not for want of a witness: %s" % k.last.get("detail"))
if log is not None and lacking(log, returned):
    broken("c2's audit log lacks the returned verdicts %s" % lacking(log, returned))
drop()
judge_log(k, "c1", returned, must_serve=True)
PY

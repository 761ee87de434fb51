#!/usr/bin/env bash
# Nothing fails. Each replica's disk has room for four windows, and there is a healthy archive. A peak of over 3,000
# verdicts a second makes packing wait, until the disks count as full. A full replica packs nothing, so the ledger stays stopped
# after the peak, and through a restart, though three quarters of its log could go to the archive.
# CONTROL=1 saves more bytes at 2,000 a second.
. "$(dirname "$0")/rig/enter.inc"
enter 260 <<'EOF'
from busy import *
weed = bucket()
k = Cluster(3, 2, ["--window", "32MiB", "--archive", ARCHIVE], disks=True, size="540M").up()
put("pad", 1)
checker = load(k, ["north"], "-rate", 2000 if CONTROL else 5000, "-reads", 0, "-feeds=false")
watch(k, 8)
full = lambda: sum("saves no more" in open(l + ".log").read() for l in k.L) >= 2
must("too few checks were made", lambda: full() or counts().get("returned", 0) > 120000, 120)
put("rate", 100); time.sleep(5)
if serves(45): held("checks go on after %d verdicts" % counts()["returned"])
sh("du -sm m/l1-data/data/log")
for l in k.L: k.stop(l); k.start(l); time.sleep(3)
if serves(20): broken("no verdict for 50 s after the peak, until the replicas were restarted")
print(k.as_replica("status").stdout, flush=True)
broken("no verdict for 75 s after a peak of %d verdicts, with every node and the bucket up" % counts()["returned"])
EOF

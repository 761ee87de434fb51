#!/bin/bash
# v2 was cut off for 4 s and is back. It reports and is killed. Submitted 0.1 s after that, its report should be discarded.
# Depends on timing: the report counts for only 0.7 s.
. "$(dirname "$0")/lib/cluster.sh"
up
sleep 2
for _ in 1 2 3; do
	apart v2 "c1 c2"
	sleep 4
	whole
	must measure_all $C1 early.json
	crash v2
	sleep 0.1
	submit $C1 early.json && counted v2 && shows "the report of a killed verifier counts"
	start v2
	must healthy
	sleep 1
done
holds "v2 was not counted in three tries"

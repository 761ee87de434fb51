#!/bin/bash
# All verifiers are cut off from both coordinators for 5 s, and c1 restarts as its cut heals. It should count no earlier report.
# Depends on timing: c1 must start before c2 gives the verifiers up.
. "$(dirname "$0")/lib/cluster.sh"
up
for _ in 1 2 3; do
	must healthy
	must measure_all $C1 early.json
	apart "v1 v2 v3 v4 v5" "c1 c2"
	sleep 5
	crash c1
	apart "v1 v2 v3 v4 v5" c2
	start c1
	sleep 4
	within 10 submit $C1 early.json && is 'any(.evidence.measurements[]; .counted)' verdict.json &&
		shows "c1 counts verifiers that were cut off from every coordinator for 5 s"
	whole
done
holds "c1 counted no report from before the cut"

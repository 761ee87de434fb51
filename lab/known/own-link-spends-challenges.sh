#!/bin/bash
# c1 alone loses its link to two of five verifiers. A submission that reaches it just then should get retry-later.
# Depends on timing: the submission must come before c1 has compared its reach with c2's.
. "$(dirname "$0")/lib/cluster.sh"
up
for _ in 1 2 3 4; do
	must healthy
	sleep 2
	must measure_all $C1 first.json
	must measure_all $C1 twin.json
	apart "v1 v2" c1
	submit $C1 first.json && is '.outcome == "INCONCLUSIVE" and any(.evidence.measurements[]; .reason == "down")' verdict.json &&
		submit $C2 twin.json && is '.outcome == "CONFIRMED"' verdict.json &&
		shows "c1 spent a challenge, though c2 confirmed its twin"
	whole
done
holds "c1 spent no challenge"

#!/bin/bash
# c1 starts while it hears no verifier, and later loses its link to c2, which hears all. It should answer a submission with retry-later.
# Depends on timing: c1 must hear from c2 before that link is cut.
. "$(dirname "$0")/lib/cluster.sh"
up
for _ in 1 2 3; do
	must healthy
	must measure_all $C2 good.json
	stop c1
	apart "v1 v2 v3 v4 v5" c1
	start c1
	sleep 4
	apart "v1 v2 v3 v4 v5 c2" c1
	within 10 submit $C1 good.json && is '.outcome == "INCONCLUSIVE" and all(.evidence.measurements[]; .reason == "down")' verdict.json &&
		shows "c1, which hears no verifier, blamed them all and spent the challenge"
	whole
done
holds "c1 spent no challenge"

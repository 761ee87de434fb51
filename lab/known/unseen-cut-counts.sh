#!/bin/bash
# All five verifiers report, are cut off from both coordinators for 6 s, and return. Their reports should be discarded.
# Depends on timing: a verifier that is slow to return is discarded for that reason.
. "$(dirname "$0")/lib/cluster.sh"
up
must measure_all $C1 early.json
apart "v1 v2 v3 v4 v5" "c1 c2"
sleep 6
whole
sleep 2
within 10 submit $C1 early.json && is '.outcome == "CONFIRMED"' verdict.json &&
	shows "CONFIRMED rests on verifiers that were cut off for 6 s after they were picked"
holds "the check was not confirmed"

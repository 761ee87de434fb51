#!/bin/bash
# All five verifiers report, and are cut off from both coordinators for 6 s, in which c1 is paused. They return to c1 first.
# Their reports should be discarded.
# Depends on timing: a verifier that is slow to return is discarded for that reason.
. "$(dirname "$0")/lib/cluster.sh"
up
must measure_all $C1 early.json
signal STOP c1
apart "v1 v2 v3 v4 v5" "c1 c2"
sleep 6
apart "v1 v2 v3 v4 v5" c2
signal CONT c1
sleep 2
within 10 submit $C1 early.json && is '.outcome == "CONFIRMED"' verdict.json &&
	shows "CONFIRMED rests on verifiers that were cut off for 6 s after they were picked"
holds "the check was not confirmed"

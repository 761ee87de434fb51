#!/bin/bash
# c2 is cut off from two of the five verifiers. c1, the only coordinator that can confirm anybody, should not be safe to stop.
# Depends on timing: on a crowded machine `status` may find another reason to refuse.
. "$(dirname "$0")/lib/cluster.sh"
confirms() { check $1 && is '.outcome == "CONFIRMED"' verdict.json; }
up
must confirms $C2
apart c2 "v4 v5"
sleep 40
must confirms $C1
regioncheck status c1 --url $C1 || holds "the stop was not called safe"
stop c1
within 15 confirms $C2 && holds "the service carried on"
shows "status called c1 safe to stop, and nobody is confirmed without it"

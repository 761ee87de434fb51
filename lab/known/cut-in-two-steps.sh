#!/bin/bash
# v2 loses its link to c2, and 2 s later to c1 too. Once it is back, its report from before the whole cut should be discarded.
# Depends on timing: a coordinator that stalls discards the report for that reason.
. "$(dirname "$0")/lib/cluster.sh"
up
sleep 2
apart v2 c2
sleep 2
within 10 measure_all $C1 early.json || holds "v2 was not picked"
apart v2 "c1 c2"
sleep 4
whole
sleep 4
within 10 submit $C2 early.json && counted v2 && shows "c2 counts a verifier that has since been cut off from every coordinator for 4 s"
holds "v2 was not counted"

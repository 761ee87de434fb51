#!/bin/bash
# Eight readers page through the log under a light load, and the replicas' links then fall to 1 MB/s, which still carries the checks.
# Reads should give way, and the lead should stay where it is.
# Depends on timing: large pages must be on their way when the links narrow.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
links 0 2 2
up
load -rate 0:2000 -context 250 -d 3 >/dev/null
load -url $C1,$C2 -rate 0:400 -context 250 -lag 100ms -d 12 >load.out &
load=$!
for _ in {1..8}; do
	while :; do call north "$C1/v1/audit/records?limit=1000&after=$((RANDOM % 3000))" -o /dev/null; done &
done
sleep 4
before=$(term)
links 1000000 2 2
wait $load || setup_failed "no load"
[ "$(term)" -gt "$before" ] && shows "the term went from $before to $(term)"
holds "the lead stayed"

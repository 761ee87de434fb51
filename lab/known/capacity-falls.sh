#!/bin/bash
# Under a steady 3,000 checks a second, the replicas' links fall to 1 MB/s, which carries about 600. From 10 s after the fall,
# the ledger should be saving what the links carry, with short waits and no election.
# Depends on timing: the machine must be able to carry the load before the fall.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
links 0 2 2
up
load -url $C1,$C2 -rate 0:3000 -context 250 -lag 100ms -d 70 >load.out &
load=$!
sleep 10
links 1000000 2 2
sleep 10
before=$(term)
wait $load || setup_failed "no load"
slow=$(tail -n 50 load.out | jq -s 'map(select((.n.p90 // 999) >= 750)) | length')
elections=$(($(term) - before)) expired=$(total challenge_expired load.out)
said="$slow of 50 seconds in which a tenth took over 750 ms, $elections elections and $expired expired challenges"
[ $slow -le 5 ] && [ $((elections + expired)) = 0 ] && holds "$said"
shows "$said"

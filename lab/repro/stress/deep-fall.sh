#!/usr/bin/env bash
# Under a steady 1,500 checks a second, the replicas' links fall to 300 kB/s, which carries about an eighth of that.
# No admitted check should wait for over 5 s. STALL=0.14 stalls the followers for so many seconds meanwhile. CONTROL=1 has no fall.
. "${RIGS:?}/stress/rig.sh"; links 0 2 2; up
load -url $C1,$C2 -rate 0:${RATE:-1500} -context 250 -lag 100ms -insist 40s -d 28 >load.out & load=$!
sleep 8; followers=$(printf '%s\n' l1 l2 l3 | grep -vx "$(leader)")
[ -z "${STALL:-}" ] || signal STOP $followers
[ -n "${CONTROL:-}" ] || links 300000 2 2
sleep ${STALL:-0}; signal CONT $followers
wait $load
echo "wait, in ms, for nine in ten: $(column '.n.p90 // 0' load.out)"; echo "refused: $(column '.n.refused // 0' load.out)"; echo "elections: $(terms)"
wait=$(jq -s 'map(.n.p90 // 0) | max' load.out)
[ $wait -le 5000 ] || broken "verdicts took up to $wait ms"
echo held

#!/bin/bash
# Five replicas on links of 1 MB/s pause for 5 s, and are asked for about four times what they can save. From 4 s after the pause
# there should be no election, each second should have half the median's verdicts, and nine in ten should take under 750 ms.
# Depends on timing: some rushes stay steady.
REPLICAS=5
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
links 1000000 2 2
up
load -url $C1,$C2 -rate 0:200,8:4000,36:200 -context 250 -lag 50ms -d 45 >load.out &
load=$!
sleep 8
signal STOP l{1..5}
sleep 5
signal CONT l{1..5}
sleep 4
before=$(term)
sleep 19
elections=$(($(term) - before))
wait $load || setup_failed "no load"
read -r least median slow < <(jq -rs 'map(select(.t > 17 and .t <= 36).n) | (map(.verdicts // 0) | sort) as $v |
	"\($v[0]) \($v[9]) \(map(select((.p90 // 0) >= 750)) | length)"' load.out)
said="$elections elections, a second with $least verdicts where the median is $median, and $slow of 19 seconds in which a tenth took over 750 ms"
[ $elections = 0 ] && [ $((2 * least)) -ge $median ] && [ $slow -le 2 ] && holds "$said"
shows "$said"

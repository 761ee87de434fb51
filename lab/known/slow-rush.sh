#!/bin/bash
# Replicas have links of 1 MB/s. One tenant asks for about three times what they can save, and its provers take 5 to 15 s of a
# challenge's 30. Another makes 50 quick checks a second. Every challenge should get its verdict.
# Depends on timing: the machine must be able to make the rush.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
links 1000000 2 4
up
must add_tenant small
load -key small.key -src 127.0.9.1 -rate 0:50,60:0 -lag 50ms -d 100 >small.out &
load -rate 0:0,5:5000,35:0 -lag 10s -d 100 >greedy.out || setup_failed "no load"
wait $!
lost=$(($(total ^challenges small.out) - $(total ^verdicts small.out))) expired=$(total challenge_expired greedy.out)
[ $lost -le 5 ] && [ $expired = 0 ] && holds "the challenges got their verdicts"
shows "$expired challenges that were submitted in time expired, and $lost of the small tenant's got no verdict"

#!/bin/bash
# The round trip of the link that carries c1's heartbeats grows to 1.2 s over 8 s. No beat is lost, and all verifiers are well.
# c1 should count their reports, or say to try later.
# Depends on timing: c1 stops blaming them once it has compared its view with c2's.
. "$(dirname "$0")/lib/cluster.sh"
echo 0 >rtt
python3 $lib/far.py rtt $(ip_of c1):7401 &
nft -f - <<<'table ip far { chain out { type nat hook output priority -100;
	ip saddr 127.0.7.21-127.0.7.25 ip daddr 127.0.7.11 tcp dport 7401 dnat to 127.0.7.11:7501; }; }' || setup_failed "no detour"
up
for i in $(seq 8); do must measure_all $C1 early$i.json; done
for ms in $(seq 100 100 1200); do
	echo $ms >rtt
	sleep 0.65
done
for i in $(seq 8); do
	submit $C1 early$i.json && is 'all(.evidence.measurements[]; .reason == "down")' verdict.json &&
		shows "c1 saved a verdict that blames five healthy verifiers for its own link"
	sleep 0.4
done
holds "no verdict blamed the verifiers"

#!/bin/bash
# After a power cut, one replica of three comes back with its wall clock two years ahead. The ledger should return.
. "$(dirname "$0")/lib/cluster.sh"
up
crash l1 l2 l3
start l3
must curl -so /dev/null http://$(ip_of l3):9400/metrics
python3 $lib/shift.py $((2 * 365 * 86400)) $(pids l3) || setup_failed "the clock was not set"
start l1 l2
within 25 check $C1 && holds "a check got its verdict"
for node in l1 l2 l3; do signal 0 $node || setup_failed "$node is not running"; done
shows "no verdict for 25 s, with all three replicas running and one clock wrong"

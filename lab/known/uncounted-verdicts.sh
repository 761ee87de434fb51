#!/bin/bash
# Both followers freeze for 7 s under load, which is longer than a coordinator waits for a save. The saves that the leader held are
# committed afterwards. `regioncheck_verdicts_total` should count every verdict in the log.
# Depends on timing: saves must reach the leader just before it steps down.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
counted() {
	for node in c1 c2; do curl -s -m 5 "http://$(ip_of $node):9400/metrics"; done | awk '/^regioncheck_verdicts_total/ {sum += $2} END {print sum + 0}'
}
read_head() { call north $C1/v1/audit/head >head.json && is .seq head.json; }
all_counted() { must read_head && [ "$(counted)" -ge "$(jq .seq head.json)" ]; }
l1_leads() { regioncheck replica lead l1 --credentials cluster/nodes/l1 >/dev/null && curl -s -m 5 http://127.0.7.1:9400/metrics | grep -qx 'regioncheck_ledger_leader 1'; }
up
must l1_leads
load -url $C1,$C2 -rate 0:200,4:0 -lag 200ms -d 14 >load.out &
load=$!
sleep 2
signal STOP l2 l3
sleep 7
signal CONT l2 l3
wait $load || setup_failed "no load"
within 3 all_counted && holds "all $(counted) verdicts were counted"
shows "the log has $(jq .seq head.json) verdicts, and the coordinators counted $(counted)"

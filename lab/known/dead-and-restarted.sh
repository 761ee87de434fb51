#!/bin/bash
# One follower of three is dead. The other is stopped and started on its own disk, while the leader runs. The ledger should serve.
. "$(dirname "$0")/lib/cluster.sh"
l1_leads() {
	regioncheck replica lead l1 --credentials cluster/nodes/l1 >/dev/null
	regioncheck replica status --credentials cluster/nodes/l1 --json >replicas.json
	is '.leader == "l1"' replicas.json
}
up
must l1_leads
crash l3
must check $C1
stop l2
start l2
within 40 check $C1 && holds "a check got its verdict"
signal 0 l1 l2 || setup_failed "a replica is not running"
shows "two of three replicas run on good disks, and there was no verdict in 40 s"

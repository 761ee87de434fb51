#!/bin/bash
# l3 is dead, and c1 cannot reach l2. To replace l2 through c1 should need --force.
# Depends on timing: l1 must keep the lead.
. "$(dirname "$0")/lib/cluster.sh"
up
must regioncheck replica lead l1 --credentials cluster/nodes/l1
crash l3
apart c1 l2
sleep 8
must check $C2
regioncheck replica replace l2 --url $C1 >token || holds "the replacement was refused"
regioncheck join new-l2 --token-file token --url $C1 || holds "the join was refused"
sleep 10
within 15 check $C2 && holds "the ledger goes on"
shows "a replica that the ledger needed was replaced with no --force, and the ledger has stopped"

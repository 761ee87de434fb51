#!/usr/bin/env bash
# Depends on timing: the survivor must die before it has written that the last verdict is committed.
# A verdict is returned, and the site loses power. One follower's disk survives, and no mark of that verdict. A restore sets it aside.
# The follower's note of the commit is deleted, as if it had not been among the majority that noted it.
. "$(dirname "$0")/lib/cluster.sh"
up
leads() { regioncheck replica status --credentials cluster/nodes/l1 --json >status.json && is '.leader == "l1"' status.json; }
must regioncheck replica lead l1 --credentials cluster/nodes/l1
must leads
stop l3
nodes="l1 l2 c1 c2 v1 v2 v3 v4 v5"
must check $C1
crash $nodes
mv verdict.json returned.json

rm cluster/nodes/[cv]*/ledger-marks cluster/nodes/l2/ledger-commit
start l2
must regioncheck backup backup-1 --credentials cluster/nodes/l2 --survivor
stop l2
mv data/l2 data/l2.old
regioncheck restore backup-1 --credentials cluster/nodes/l2 --data data/l2 --accept-loss --without-coordinator c1,c2 \
	--erasures cluster/nodes/l1/ledger-erasures.json --erasures cluster/nodes/l3/ledger-erasures.json || setup_failed "no restore"
start ${nodes#l1}
must tenant audit --json >log.json
grep -q "$(jq -r .challenge returned.json)" log.json && holds "the verdict is in the log"
shows "a returned verdict is not in the restored log, though the survivor's disk had it"

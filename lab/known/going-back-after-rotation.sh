#!/bin/bash
# The sealing key is rotated after the upgrade from 0.4.0, and the operator goes back with 0.4.0's `recover`, as the guide says.
. "$(dirname "$0")/lib/cluster.sh"
current=$RC RC=$BUILT/regioncheck-0.4.0
up
nodes=$(ls cluster/nodes)
must regioncheck backup backup-1 --credentials cluster/nodes/l1
stop $nodes
RC=$current
start $nodes
must healthy
must regioncheck keys rotate sealing
stop $nodes
cat cluster/nodes/l?/ledger-erasures.json >erasures.json
RC=$BUILT/regioncheck-0.4.0
mv cluster cluster.old
rm -r data
regioncheck recover backup-1 cluster --recovery-key cluster.old/recovery.key --data data/l1 --erasures erasures.json >/dev/null || setup_failed "no recovery"
start $nodes
must check $C1
names_it() { regioncheck status 2>&1 | grep -q 'put the sealing key'; }
sleep 5
within 10 names_it && shows "status names a rotation that 0.4.0 cannot make again"
holds "status does not name the rotation"

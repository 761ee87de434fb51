#!/bin/bash
# A subject is erased after a backup and a copy of the replicas' lists. Every disk is lost, and the restore has only those copies.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/erasure.sh"
up
SUBJECT=forget-me must check $C1
must regioncheck backup backup-1 --credentials cluster/nodes/l1
cp -a cluster copied
must erase forget-me
nodes=$(ls cluster/nodes)
crash $nodes
rm -r cluster data
mv copied cluster
regioncheck restore backup-1 --credentials cluster/nodes/l1 --data data/l1 \
	--erasures cluster/nodes/l2/ledger-erasures.json --erasures cluster/nodes/l3/ledger-erasures.json || holds "the restore was refused"
start l1 c1 c2 v1 v2 v3 v4 v5
must tenant audit --json >log.json
grep -q forget-me log.json && shows "the erased subject is back, and the restore gave no warning"
holds "the subject is still erased"

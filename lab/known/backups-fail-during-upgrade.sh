#!/bin/bash
# The replicas still run 0.4.0. This release's `backup` should read them.
. "$(dirname "$0")/lib/cluster.sh"
current=$RC RC=$BUILT/regioncheck-0.4.0
up
must regioncheck backup by-old --credentials cluster/nodes/l1
"$current" backup by-new --credentials cluster/nodes/l1 2>said.txt && holds "the backup was taken"
grep -F 0.4.0 said.txt || setup_failed "the backup failed for another reason: $(<said.txt)"
shows "only the old program can back up replicas that run 0.4.0"

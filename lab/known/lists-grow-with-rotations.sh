#!/bin/bash
# The sealing key is rotated, and the old ones are not revoked. Each rotation should add about as much to a replica's list.
. "$(dirname "$0")/lib/cluster.sh"
size() { stat -c %s cluster/nodes/l?/ledger-erasures.json | sort -n | tail -n 1; }
rotate() { for _ in $(seq 4); do must regioncheck keys rotate sealing >/dev/null; done; }
up
first=$(size)
rotate
second=$(size)
rotate
early=$((second - first)) late=$(($(size) - second))
[ $early -gt 0 ] || setup_failed "the rotations were not listed"
[ $((10 * late)) -gt $((11 * early)) ] && shows "the first four rotations added $early bytes, and the next four added $late"
holds "each rotation adds about as much"

#!/bin/bash
# All verifiers and c2 are dead, and the replicas restart on their own disks. c1 should serve reads again.
. "$(dirname "$0")/lib/cluster.sh"
reads() { call north $C1/v1/audit >audit.json && is '.verdicts | length >= 2' audit.json; }
up
crash c2 v{1..5}
stop l{1..3}
start l{1..3}
within 20 reads && holds "c1 serves again"
stop c1
"$RC" coordinator --credentials cluster/nodes/c1 --data data/c1 --source-ip "$(ip_of c1)" --listen-ops "$(ip_of c1):9400" --without-witness 2>>c1.log &
must reads
shows "c1 answered no read for 20 s, and did once it was started with --without-witness"

#!/bin/bash
# One tenant asks for the shared region US, and another for its own region of that name. The operator should see two rows.
. "$(dirname "$0")/lib/cluster.sh"
add_own() { regioncheck region upload US - --centre 39,-105.5 --api-key-file south.key <<<'{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]]}'; }
# rows KEY COUNT succeeds if the overview has so many rows for US.
rows() { call $1 $C1/v1/console/activity >activity.json && is "(.missing | length == 0) and (.regions | map(select(.name | endswith(\"US\"))) | length == $2)" activity.json; }
up
must add_tenant south
must add_own
sleep 2
TENANT=south must check $C1
must rows north 1
must rows south 1
within 10 rows cluster/admin 1 && shows "the operator's table adds up two regions in one row"
holds "the regions are counted apart"

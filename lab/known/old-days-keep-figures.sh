#!/bin/bash
# Under 0.4.0 a server has one check at an interval of 24 h, which is then set back to 5 s. After the upgrade, a statement should
# have it confirmed for only two of those intervals.
. "$(dirname "$0")/lib/cluster.sh"
current=$RC RC=$BUILT/regioncheck-0.4.0
today=$(date -u +%F)
up
nodes=$(ls cluster/nodes)
printf 'name,country,site,lat,lon,interval,key\nweb,US,Denver,39,-105.5,24h,%s\n' "$(regioncheck keygen web.key)" >servers.csv
must tenant fleet enrol servers.csv
must env -u REGIONCHECK_API_KEY_FILE "$RC" agent --tenant north --key web.key --name web --once
must tenant fleet change web --interval 5s
# confirmed MS succeeds if a statement has the server confirmed for longer.
confirmed() { tenant fleet statement --from $today --json >statement.json && is ".state_ms.confirmed > $1" statement.json; }
must confirmed 0
must confirmed $(($(jq .state_ms.confirmed statement.json) + 15000))
counted=$(jq .state_ms.confirmed statement.json)
stop $nodes
RC=$current
start $nodes
must confirmed 0
confirmed $((counted - 1)) && shows "the server is confirmed for $(jq .state_ms.confirmed statement.json) ms, at an interval of 5 s"
holds "the time was counted again"

#!/bin/bash
# A watched server is erased after the upgrade from 0.4.0, and the operator goes back as the guide says.
. "$(dirname "$0")/lib/cluster.sh"
current=$RC RC=$BUILT/regioncheck-0.4.0
up
nodes=$(ls cluster/nodes)
key=$(regioncheck keygen web-17.key | grep -o 'ed25519:[A-Za-z0-9_-]*')
printf 'name,country,site,lat,lon,interval,key\nweb-17,US,Denver,39,-105.5,5s,%s\n' "$key" >servers.csv
must tenant fleet enrol servers.csv
must tenant fleet remove web-17
must regioncheck backup backup-1 --credentials cluster/nodes/l1
stop $nodes
RC=$current
start $nodes
must tenant audit erase --subject web-17 --yes
named() { tenant audit changes --json >changes.json && grep -q web-17 changes.json; }
must tenant audit changes >/dev/null
named && setup_failed "the erasure left the server's name"
stop $nodes
cat cluster/nodes/l?/ledger-erasures.json >erasures.json
RC=$BUILT/regioncheck-0.4.0
rm -r data/l?
regioncheck restore backup-1 --credentials cluster/nodes/l1 --data data/l1 --erasures erasures.json || setup_failed "no restore"
start l1 c1 c2 v1 v2 v3 v4 v5
must tenant audit changes >/dev/null
within 20 named && shows "the erased server's enrolment is back"
holds "the server is still erased"

#!/bin/bash
# An honest server with data has an interval of 5 s. The operator changes its tenant's fresh_seconds, three times.
# Its statement should have no incident.
# Depends on timing: a change must come shortly before a slot's moment.
. "$(dirname "$0")/lib/cluster.sh"
confirmed() { tenant fleet status --json >status.json && is '.servers[0].state == "confirmed"' status.json; }
statement() { tenant fleet statement --from $day --json >statement.json; }
day=$(date -u +%F)
up
head -c 4M /dev/urandom >db.bin
commitment=$(regioncheck data commit db.bin --out db.index --json | jq -r .commitment)
printf 'name,country,site,lat,lon,interval,key,commitment\ndb,US,Mid,39,-105.5,5s,%s,%s\n' "$(regioncheck keygen db.key)" $commitment >servers.csv
must tenant fleet enrol servers.csv
env -u REGIONCHECK_API_KEY_FILE GOMAXPROCS=2 "$RC" agent --tenant north --key db.key --name db --data db.index 2>db.log &
within 30 confirmed || holds "the server was not confirmed before the change"
for seconds in 201 202 203; do
	must regioncheck tenants set north --fresh-seconds $seconds
	sleep 17
done
must statement
is '.incidents | length > 0' statement.json && shows "an honest server has an incident"
holds "the statement has no incident"

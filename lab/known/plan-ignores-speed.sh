#!/bin/bash
# In a cluster whose speed is 300, `plan` should give the same share for the same verifiers, in service or read from a file.
. "$(dirname "$0")/lib/cluster.sh"
PLAN='.speed = 300' up
{
	echo lat,lon,people
	for lat in $(seq 37.2 0.3 40.9); do seq -f "$lat,%g,100" -108.8 0.4 -102.2; done
} >people.csv
printf 'town,lat,lon\nDenver,39.74,-104.99\n' >hosting.csv
jq -r '"id,metro,lat,lon,error_km", (.nodes[] | select(.metro) | [.name, .metro, .position[], .error_km] | @csv)' plan.json >fleet.csv
# share FILE [FLAGS]
share() { regioncheck plan US-CO --people people.csv --hosting hosting.csv --add 1 --rounds 1 "${@:2}" | awk '$1 == "US-CO" {print $2}' | grep % >$1; }
must share live
must share file --verifiers fleet.csv
cmp -s live file && holds "both give $(<live)"
shows "the same five verifiers confirm $(<live) as those in service, and $(<file) from a file"

#!/bin/bash
# "A new verifier can thus make two metros one, and is refused if that would leave a region too few." (docs/glossary.md)
# West and East are 60 km apart, and with North they are the region's three metros. Two towns lie between them, which join them
# only together. Both are invited before either joins. CONTROL=1 has the first join before the second is invited.
# RIGS names the folder of the testers' scripts.
source "${RIGS:-$(dirname "$0")/..}/faults/lib.sh"
for n in 1 2 3 4 5 6 7; do ip address add 10.7.0.$n/32 dev lo; done # Verifiers on loopback addresses are nobody's suburbs.
eval "near_$(declare -f plan)"
plan() { near_plan | jq '[["West", 38.95, -105.85], ["East", 38.95, -105.15], ["North", 39.25, -105.5], ["West", 38.94, -105.85],
    ["East", 38.94, -105.15]] as $towns | (.nodes[] | select(.role == "verifier")) |= ((.name[1:] | tonumber) as $n | $towns[$n - 1] as $t |
    .address = "10.7.0.\($n):741\($n)" | .metro = $t[0] | .position = {lat: $t[1], lon: $t[2]} | .error_km = 35)'; }
up; wide; sleep 1
checks() { tenant check US --subject ann >said 2>&1; [ $? = 0 ] || grep -q INCONCLUSIVE said; }
invite() { regioncheck verifiers add "v$1" --address "10.7.0.$1:741$1" --metro "$2" --position "38.93,$3" --error-km 35 >"v$1.token"; }
joins() { regioncheck join "cluster/nodes/v$1" --token-file "v$1.token" >/dev/null && start "v$1"; }
checks || setup_failed "$(<said)"
invite 6 Ashby -105.615 || setup_failed "the first town was refused"
[ -z "${CONTROL:-}" ] || joins 6
invite 7 Bexley -105.385 && joins 7
[ -n "${CONTROL:-}" ] || joins 6
sleep 15 # Coordinators list verifiers again by themselves.
regioncheck verifiers list
checks || broken "$(<said)"
echo held

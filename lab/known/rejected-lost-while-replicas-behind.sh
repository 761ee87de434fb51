#!/bin/bash
# While the replicas' clocks are an hour behind, a server is abroad and REJECTED, and comes home. Its statement should have that incident.
# Depends on timing: the round trips must be short enough to prove where it is.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/clocks.sh"
. "$lib/watched.sh"
. "$lib/towns.sh"
# gets OUTCOME [far] checks the server once.
gets() {
	${2:-} env -u REGIONCHECK_API_KEY_FILE "$RC" agent --tenant north --key web.key --name web --once >/dev/null 2>&1
	sleep 1
	tenant audit --json | jq -s 'max_by(.seq)' >last.json && is ".outcome == \"$1\"" last.json
}
up
must add_region WEST '[[-150,5],[-90,5],[-90,72],[-150,72],[-150,5]]'
enrol web 30s WEST
within 15 gets CONFIRMED || holds "the server was not confirmed"
clocks -3600 l{1..3}
sleep 6
within 20 gets REJECTED far || holds "the server was not rejected"
sleep 3
within 15 gets CONFIRMED || holds "the server was not confirmed at home"
clocks 0 l{1..3}
sleep 6
within 15 gets CONFIRMED || holds "the server was not confirmed with right clocks"
must statement
grep -q "^Proven outside at some time  *0$" statement.txt && shows "the log has a REJECTED of the server, and its signed statement has none"
holds "the statement has the incident"

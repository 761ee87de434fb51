#!/bin/bash
# Starts three replicas, three coordinators and many verifiers at once, and then restarts the coordinators. For each it prints
# how long it took until every coordinator was ready and heard every verifier, and how many connections that cost.
#
#   taskset -c 0-2 unshare -rn lab/study/storm.sh bin/regioncheck [VERIFIERS]
set -u
program=$(realpath "$1") verifiers=${2:-400} limit=45
ip link set lo up
work=$(mktemp -d -p /dev/shm)
cd "$work" || exit 2
trap '{ kill -KILL $(jobs -p); wait; } 2>/dev/null; rm -r "$work"' EXIT

start() { "$program" "$1" --credentials "cluster/nodes/$2" --data "data/$2" --listen-ops "$3:9400" 2>>"$2.log" & }
start_coordinators() {
	coordinators=()
	for i in 1 2 3; do
		start coordinator "c$i" "127.0.7.1$i"
		coordinators+=($!)
	done
}
connections() { awk '/^Tcp: [0-9]/ {print $7}' /proc/net/snmp; }
ops() { curl --silent --fail --max-time 3 --noproxy '*' "http://127.0.7.1$1:9400/$2"; }
hears_all() {
	ops "$1" readyz >/dev/null && ops "$1" metrics | awk '/^regioncheck_verifiers[{]/ {all += $2; if (/down/) down = $2} END {exit !all || down}'
}
await() {
	until hears_all 1 && hears_all 2 && hears_all 3 || ((SECONDS > limit)); do sleep 0.5; done
	((SECONDS > limit)) && result="not ready" || result=ready
	echo "$1: $result after $SECONDS s and $(($(connections) - before)) connections"
}

jq -n --argjson v "$verifiers" '{nodes: [
	(range(1; 4) | {name: "l\(.)", role: "ledger", address: "127.0.7.\(.):7400"},
		{name: "c\(.)", role: "coordinator", address: "127.0.7.1\(.):8443", node_address: "127.0.7.1\(.):7401"}),
	(range($v) | {name: "v\(.)", role: "verifier", address: "127.0.\(8 + (. / 200 | floor)).\(1 + . % 200):7402", metro: "M\(.)",
		error_km: 10, position: {lat: (39 + 0.05 * cos), lon: (-105.5 + 0.065 * sin)}})]}' >plan.json
"$program" init cluster --plan plan.json >/dev/null 2>&1 || exit 2
mkdir data

SECONDS=0 before=0
for i in 1 2 3; do start ledger "l$i" "127.0.7.$i"; done
start_coordinators
for ((i = 0; i < verifiers; i++)); do start verifier "v$i" "127.0.$((8 + i / 200)).$((1 + i % 200))"; done
await start

{ kill -KILL "${coordinators[@]}" && wait "${coordinators[@]}"; } 2>/dev/null
SECONDS=0 before=$(connections)
start_coordinators
await restart

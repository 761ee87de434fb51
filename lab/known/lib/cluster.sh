# shellcheck shell=bash
# Every case sources this. It starts the case again in namespaces and a folder of its own, so nothing outlives it.
# The cluster is replicas l1 to l3, coordinators c1 and c2, and verifiers v1 to v5 inside Colorado.
lib=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
if [ -z "${CASE_DIR:-}" ]; then
	CASE_DIR=$(mktemp -d)
	trap 'rm -rf "$CASE_DIR"' EXIT
	CASE_DIR=$CASE_DIR timeout -s KILL 400 unshare -nmpf --kill-child --mount-proc bash "$0"
	exit
fi
ip link set lo up
cd "$CASE_DIR" || exit
umask 077
unset REGIONCHECK_API_KEY {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
C1=https://127.0.7.11:8443 C2=https://127.0.7.12:8443
export REGIONCHECK_URL=$C1,$C2 REGIONCHECK_CA=$PWD/cluster/ca.pem REGIONCHECK_API_KEY_FILE=$PWD/cluster/admin.key

# A case ends with one of these three, each with a sentence.
shows() { echo "$*" && exit 10; }
holds() { echo "$*" && exit 11; }
setup_failed() { echo "$*" && exit 2; }

# within SECONDS COMMAND... repeats a command until it succeeds, and fails if the time is up first.
within() {
	local end=$((SECONDS + $1))
	until "${@:2}"; do
		[ $SECONDS -lt $end ] || return 1
		sleep 0.2
	done
}
# must COMMAND... is for a step of the set-up, which a crowded machine may delay.
must() { within 60 "$@" || setup_failed "this did not succeed in a minute: $*"; }
# is FILTER FILE succeeds if the file holds JSON of which the filter is true. `jq -e` alone passes an empty file.
is() { jq -es "length > 0 and (.[0] | $1)" "$2" >/dev/null 2>&1; }

regioncheck() { "$RC" "$@"; }
tenant() { regioncheck "$@" --api-key-file north.key; }

# Nodes

ip_of() { case $1 in l*) echo 127.0.7.${1:1} ;; c*) echo 127.0.7.1${1:1} ;; v*) echo 127.0.7.2${1:1} ;; esac }
start() {
	local node role
	for node; do
		case $node in l*) role="ledger ${LEDGER_FLAGS:-}" ;; c*) role=coordinator ;; v*) role=verifier ;; esac
		GOMAXPROCS=2 "$RC" $role --credentials cluster/nodes/$node --data data/$node \
			--source-ip $(ip_of $node) --listen-ops $(ip_of $node):9400 2>>$node.log &
		echo $! >$node.pid
	done
}
pids() { cat "${@/%/.pid}"; }
signal() { kill -$1 $(pids "${@:2}"); }
stop() { signal TERM "$@"; wait $(pids "$@"); } 2>/dev/null
crash() { signal KILL "$@"; wait $(pids "$@"); } 2>/dev/null
healthy() { regioncheck status >/dev/null 2>&1; }

# The cluster

plan() {
	jq -n --argjson replicas ${REPLICAS:-3} '{nodes: [
		(range(1; $replicas + 1) | {name: "l\(.)", role: "ledger", address: "127.0.7.\(.):7400"}),
		(range(1; 3) | {name: "c\(.)", role: "coordinator", address: "127.0.7.1\(.):8443", node_address: "127.0.7.1\(.):7401"}),
		([[39.05, -105.5], [39.02, -105.44], [38.96, -105.46], [38.96, -105.54], [39.02, -105.56]] | to_entries[] | {
			name: "v\(.key + 1)", role: "verifier", address: "127.0.7.2\(.key + 1):7402",
			metro: "M\(.key)", error_km: 10, position: {lat: .value[0], lon: .value[1]}})]}'
}
# add_tenant NAME leaves the tenant's API key in NAME.key.
add_tenant() {
	regioncheck tenants add $1 >/dev/null
	regioncheck api-keys create --tenant $1 --scope check,audit,regions,fleet,erase >$1.key 2>/dev/null
}
add_region() { regioncheck region upload $1 - --centre 39,-105.5 <<<'{"type":"Polygon","coordinates":['$2']}' >/dev/null; }
# up starts the cluster, with the tenant north and the regions US-CO and US. US is so wide that a busy machine is confirmed in it.
# PLAN is a jq filter that changes the plan.
up() {
	plan | jq "${PLAN:-.}" >plan.json
	regioncheck init cluster --plan plan.json >/dev/null || setup_failed "no cluster was made"
	start $(ls cluster/nodes)
	must healthy
	must add_tenant north
	must add_region US-CO '[[-109.05,37],[-102.05,37],[-102.05,41],[-109.05,41],[-109.05,37]]'
	must add_region US '[[-150,5],[-105,5],[-60,5],[-60,72],[-105,72],[-150,72],[-150,5]]'
	must check $C1
	must check $C2
}

# Checks

# call NAME URL [FLAGS] calls the API with the key in NAME.key.
call() { curl -s -m 5 --cacert cluster/ca.pem -H "Authorization: Bearer $(<$1.key)" -H 'Content-Type: application/json' "${@:2}"; }
post() { call ${TENANT:-north} "$@"; }
# measure URL FILE asks for a challenge, calls its verifiers, and leaves the submission in the file.
measure() {
	post $1/v1/challenges >challenge.json \
		-d '{"region":"US","subject":"'${SUBJECT:-s$RANDOM}'","hint":{"lat":39,"lon":-105.5},"subject_key":"'$(python3 $lib/prover.py key)'"}'
	is .token challenge.json && python3 $lib/prover.py measure <challenge.json >$2
}
# measure_all also needs a report from each of the five verifiers.
measure_all() { measure "$@" && is '.reports | length == 5' $2; }
# submit URL FILE leaves the answer in verdict.json, and succeeds if it is a verdict.
submit() { post $1/v1/verdicts -d @$2 >verdict.json && is .seq verdict.json; }
check() { measure $1 submission.json && submit $1 submission.json; }

# Cuts

set_of() { for node in $1; do ip_of $node; done | paste -sd,; }
cuts() { nft -f - <<<"table ip cut; flush table ip cut; table ip cut { chain in { type filter hook input priority 0; $1 ct state new accept; }; }"; }
# apart "A..." "B..." drops all packets between two sets of nodes, in place of any earlier cut. `whole` ends it.
apart() {
	local a b
	a=$(set_of "$1") b=$(set_of "$2")
	cuts "ct original ip saddr {$a} ct reply ip saddr {$b} drop; ct original ip saddr {$b} ct reply ip saddr {$a} drop;" || setup_failed "no cut"
}
whole() { cuts "" || setup_failed "no packet filter"; }
# Connections are tracked only from here on.
whole

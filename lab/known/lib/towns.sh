# shellcheck shell=bash
# Adds a second town to cluster.sh: Pittsburgh, 11 ms away, with the verifiers v6 to v10. Source it before `up`.

unshare -n sleep 400 &
town=$!
# far COMMAND... runs a command in Pittsburgh.
far() { nsenter -t $town -n "$@"; }
parted() { [ "$(readlink /proc/$town/ns/net)" != "$(readlink /proc/self/ns/net)" ]; }
must parted
python3 "${lib:?}/far.py" $town 11 &
within 20 far ip link set link0 up || holds "this machine has no tun device for a long route"
ip -batch - <<<$'addr add 10.7.0.100/24 dev lo\nlink set link0 up\nroute add 10.8.0.0/24 dev link0 src 10.7.0.100' || setup_failed "no route there"
far ip -batch - <<<$'link set lo up\naddr add 10.8.0.100/24 dev lo\nroute add 10.7.0.0/24 dev link0 src 10.8.0.100' || setup_failed "no route back"

# A node that is not on loopback listens on every address, so each gets ports of its own.
# shellcheck disable=SC2016 # The variables are those of jq.
export PLAN='.nodes += [.nodes[] | select(.role == "verifier") | (.name[1:] | tonumber + 5) as $n
		| .name = "v\($n)" | .address = "10.8.0.\($n):7402" | .metro = "P\($n)" | .position.lat += 1.4 | .position.lon += 25.5]
	| (.nodes[] | (.address, .node_address // empty)) |= (sub("127.0.7"; "10.7.0") | split(":") as [$ip, $port]
		| "\($ip):\(($port | tonumber) + 100 * ($ip | split(".")[3] | tonumber))")'
C1=https://10.7.0.11:9543 C2=https://10.7.0.12:9643
export REGIONCHECK_URL=$C1,$C2
start() {
	local node role there
	for node; do
		there=
		case $node in l*) role=ledger ;; c*) role=coordinator ;; v[1-5]) role=verifier ;; v*) role=verifier there="nsenter -t $town -n" ;; esac
		GOMAXPROCS=2 $there "$RC" $role --credentials cluster/nodes/$node --data data/$node 2>>$node.log &
		echo $! >$node.pid
	done
}
# prover.py reaches only loopback.
check() { tenant check US --url $1 --subject warm-up --hint 39,-105.5 >/dev/null; }

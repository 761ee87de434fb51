# shellcheck shell=bash
# What the cases of overload add to cluster.sh.

# load runs load.go, which prints a line of counts for each second.
load() { GOMAXPROCS=2 "$BUILT/load" "$@"; }
# total PATTERN FILE adds up the counts whose names match.
total() { jq -s --arg name "$1" '[.[].n | to_entries[] | select(.key | test($name)).value] | add // 0' $2; }

# links BYTES_A_SECOND MS_BETWEEN_REPLICAS MS_TO_COORDINATORS sets the replicas' network: see links.go. Call it first before `up`.
links() {
	echo "$@" >links
	[ ! -d /proc/sys/net/ipv4/conf/t0 ] || return 0
	ip tuntap add dev t0 mode tun || holds "this machine has no tun device for slow links"
	ip link set t0 up mtu 4000 txqueuelen 20000
	for setting in route_localnet=1 accept_local=1 rp_filter=0; do
		echo ${setting#*=} | tee /proc/sys/net/ipv4/conf/{all,t0}/${setting%=*} >/dev/null
	done
	GOMAXPROCS=2 "$BUILT/links" &
	ip route add default dev t0 table 100 src 127.0.0.1
	ip rule add pref 20 lookup local
	ip rule del pref 0
	ip rule add pref 10 iif lo ipproto tcp dport 7400 lookup 100
	ip rule add pref 11 iif lo ipproto tcp sport 7400 lookup 100
}

# term prints the ledger's term, which each election raises.
term() {
	for i in $(seq ${REPLICAS:-3}); do curl -s -m 5 http://127.0.7.$i:9400/metrics; done |
		awk '$1 == "regioncheck_ledger_term" && $2 > most {most = $2} END {print most + 0}'
}

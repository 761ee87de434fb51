#!/bin/bash
# An agent reaches the coordinators through the operator's load balancer, which stops forwarding. Its server should not be flagged for that.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/watched.sh"
up
nft -f - <<<'table ip balancer { chain out { type nat hook output priority -100; ip daddr 127.0.7.11 tcp dport 443 dnat to 127.0.7.11:8443; }; }' ||
	setup_failed "no balancer"
enrol db 5s
REGIONCHECK_URL=https://127.0.7.11 run_agent db
must confirmed db
cuts "meta l4proto tcp ct original proto-dst 443 drop;" || setup_failed "no packet filter"
within 90 server_is db '.cause == "stopped"' && shows "the server is flagged as stopped, though its agent runs"
holds "the server is $(jq -c '.servers[0] | [.state, .cause]' fleet.json)"

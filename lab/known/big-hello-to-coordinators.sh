#!/bin/bash
# A middlebox drops packets of over 1,200 bytes on their way to the coordinators, as a post-quantum TLS hello is. A small call
# should still get through.
. "$(dirname "$0")/lib/cluster.sh"
up
cuts "tcp dport 8443 meta length > 1200 drop;" || setup_failed "no packet filter"
must env GODEBUG=tlsmlkem=0 "$RC" region list >/dev/null
timeout 10 "$RC" region list >/dev/null 2>&1 && holds "the call got through"
shows "a call gets through only with GODEBUG=tlsmlkem=0"

#!/bin/bash
# A server's interval is shortened and put back at once. When it is later shortened in earnest, its agent should get time to learn of that.
# Depends on timing: the agent must not ask between the edits, nor just after the last.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/watched.sh"
up
enrol web 24h
run_agent web
must confirmed web
must tenant fleet change web --interval 1h
must tenant fleet change web --interval 24h
sleep 102
must tenant fleet change web --interval 10s
within 10 server_is web .flagged && shows "an honest server with a running agent is flagged at once"
holds "the server is not flagged"

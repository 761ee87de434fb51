#!/bin/bash
# All clocks are a day ahead for some seconds, and are corrected. An agent then stops, and its server should be flagged.
# Depends on timing: the watch must see the wrong time.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/clocks.sh"
. "$lib/watched.sh"
up
enrol web 5s
run_agent web
must confirmed web
clocks 86400 l{1..3} c{1,2} v{1..5}
sleep 8
clocks 0 l{1..3} c{1,2} v{1..5}
sleep 8
must healthy
sleep 8
within 30 confirmed web || holds "the server was not confirmed again"
stop web
within 35 server_is web .flagged && holds "the server was flagged"
must healthy
within 10 server_is web '.cause == "service_outage" and (.flagged | not)' || holds "no outage is blamed"
shows "seven intervals after its agent stopped, a healthy service excuses the server by an outage"

#!/bin/bash
# Both coordinators hang, but their machines accept connections. An agent should close those that it has given up on.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/watched.sh"
connections() { ss -Htnp state established | grep -c "pid=$(pids db),"; }
piled_up() { [ "$(connections)" -ge 12 ]; }
up
enrol db 5s
run_agent db
must confirmed db
signal STOP c1 c2
within 90 piled_up && shows "one agent holds $(connections) connections to two coordinators"
holds "the agent holds $(connections) connections"

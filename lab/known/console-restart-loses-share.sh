#!/bin/bash
# c2 gives verdicts and is restarted. The console's ten-minute figures should keep them, or say that they lack them.
. "$(dirname "$0")/lib/cluster.sh"
# activity FILTER reads what the overview shows.
activity() { call north $C1/v1/console/activity >activity.json && is "(.missing | length == 0) and ($1)" activity.json; }
verdicts='.total.outcomes | del(.refused) | add'
up
for _ in $(seq 20); do must check $C2; done
must activity "$verdicts >= 20"
stop c2
start c2
within 30 activity "$verdicts < 20" && shows "the figures have $(jq "$verdicts // 0" activity.json) of over 20 verdicts, and no warning"
holds "the figures keep the verdicts, or have a warning"

#!/bin/bash
# c1 starts while it hears no verifier, and the replicas' clocks jump a day ahead. It should sign no head with that date.
# Depends on timing: c1 must be serving when the clocks jump.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/clocks.sh"
misdated() { call north $C1/v1/audit/head >head.json && is '.token and .read_ms / 1000 > now + 3600' head.json; }
up
stop c1
apart "v1 v2 v3 v4 v5" c1
start c1
sleep 4
clocks 86400 l{1..3}
within 30 misdated && shows "c1 signed a head that is dated a day ahead"
holds "c1 signed no such head"

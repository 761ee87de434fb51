#!/bin/bash
# All clocks are a day ahead for one verdict, and are corrected. The console's search by time should find the later verdicts.
# Depends on timing: a verdict must be saved with the wrong date, and later ones with the right date.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/clocks.sh"
# search PATH FILTER succeeds if the filter is true of alice's verdicts until an hour from now.
search() { call north "$C1$1limit=50&subject=alice&to=$(date -u -d '+1 hour' +%FT%TZ)" >found.json && is "$2" found.json; }
up
clocks 86400 l{1..3} c{1,2} v{1..5}
sleep 6
within 30 check $C1 || holds "no verdict was saved with the wrong date"
clocks 0 l{1..3} c{1,2} v{1..5}
sleep 6
for _ in 1 2 3; do SUBJECT=alice must check $C1; done
within 20 search '/v1/audit?' '.verdicts | length >= 3' || holds "the later verdicts have the wrong date too"
sleep 2
must search '/v1/console/verdicts?after=0&' 'has("verdicts")'
is '.verdicts == [] and (.older | not)' found.json && shows "the console finds none of the verdicts that /v1/audit lists"
holds "the console finds them"

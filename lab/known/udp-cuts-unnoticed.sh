#!/bin/bash
# All verifiers lose UDP for 4 s, again and again, which is too short for two tests to fail. An honest server with data should not be scored as slow for that.
# Depends on timing: a slot must fall at the start of a cut.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/watched.sh"
up
head -c 2M /dev/urandom >db.bin
commitment=$(regioncheck data commit db.bin --out db.index --json | jq -r .commitment)
enrol db 5s
must tenant fleet change db --data "$commitment"
REGIONCHECK_DATA=db.index run_agent db
within 40 confirmed db || holds "the server was not confirmed"
slow_slots() {
	must tenant fleet statement --from "$(date -u -d yesterday +%F)" >statement.txt
	awk '$1 == "DATA" { data = 1 } data && $1 == "db" { slow += $7 } END { print slow + 0 }' statement.txt
}
before=$(slow_slots)
for _ in {1..9}; do
	cuts "udp dport 7402 drop;" || setup_failed "no packet filter"
	sleep 4
	whole
	sleep 2
done
slow=$(($(slow_slots) - before))
[ "$slow" -ge 2 ] && shows "the verifiers' own fault cost an honest server $slow slow slots"
holds "the cuts cost $slow slow slots"

#!/bin/bash
# docs/operations.md: "running nodes outlast their name servers". The replicas are listed by name. MODE is one of these:
#   outage  both name servers fall silent, and the leader is killed. Checks must go on.
#   moves   the first name server falls silent, and l3 returns at another address under its name. It must be heard again.
#   tools   the first name server falls silent. The operator's commands that call replicas must still work.
#   restore the first name server falls silent. `restore` must still see that replicas run. CONTROL=1 silences the second, here and in tools.
#   unseen  both name servers fall silent. `restore` must not take the replicas for stopped.
#   archive the bucket has a name too. The first name server falls silent, and the replicas restart. The backup must go on.
# RIGS names the folder of the testers' scripts.
. "${RIGS:-$(dirname "$0")/..}/elsewhere/resolvers.bash"
two_servers "l"{1,2}".ledger.test A 127.0.7.1" "l3.ledger.test A 127.0.7.3" "bucket.test A 127.0.78.3"
[ "${MODE:-}" != archive ] || { bucket && LEDGER_FLAGS="--archive http://bucket.test:8333/packs"; }
PLAN='(.nodes[] | select(.role == "ledger")) |= (.address = "\(.name).ledger.test:750\(.name[1:])")' up
began=$SECONDS
case ${MODE:-outage} in
outage)
	leader=$(regioncheck status --json | jq -r '.. | objects | select(.leader == true or .role == "leader") | .name' | head -1)
	[ -n "$leader" ] || setup_failed "no leader is named"
	cuts "ip daddr {127.0.53.1, 127.0.53.2} drop;"
	crash "$leader"
	within 20 check $C1 && within 20 check $C2 || broken "no check gets a verdict once $leader is dead"
	;;
moves)
	cuts "ip daddr 127.0.53.1 drop;"
	crash l3
	names "l"{1,2}".ledger.test A 127.0.7.1" "l3.ledger.test A 127.0.7.33"
	cuts "ip daddr {127.0.53.1, 127.0.7.3} drop;"
	GOMAXPROCS=2 "$RC" ledger --credentials cluster/nodes/l3 --data data/l3 --source-ip 127.0.7.33 --listen-ops 127.0.7.33:9400 2>>l3.log &
	sleep 3
	within 60 healthy || broken "l3 is not heard at its new address"
	crash l1
	within 20 check $C1 || broken "l2 and l3 save nothing"
	;;
tools)
	silence l1.ledger.test
	failed=
	for command in "replica status" "backup copy"; do
		regioncheck $command --credentials cluster/nodes/l1 >said.txt 2>&1 || failed="$failed, $command"
		echo "$command, after $((SECONDS - began)) s:" && cut -c1-200 said.txt
	done
	[ -z "$failed" ] || broken "every name resolves, but these failed: ${failed:2}"
	;;
restore)
	must regioncheck backup copy --credentials cluster/nodes/l1 >/dev/null
	must check $C1
	silence l1.ledger.test
	regioncheck restore copy --credentials cluster/nodes/l1 --data second --accept-loss >said.txt 2>&1 && broken "a second ledger was made while every replica runs"
	grep "a replica is still running" said.txt || broken "the running replicas were not seen: $(cut -c1-300 said.txt)"
	;;
unseen)
	must regioncheck backup copy --credentials cluster/nodes/l1 >/dev/null
	cuts "ip daddr {127.0.53.1, 127.0.53.2} drop;"
	regioncheck restore copy --credentials cluster/nodes/l1 --data second --accept-loss >said.txt 2>&1 && broken "a second ledger was made while every replica runs"
	grep -A3 "may still run" said.txt || setup_failed "it refused for another reason: $(cut -c1-300 said.txt)"
	;;
archive)
	silence bucket.test
	stop l1 l2 l3
	start l1 l2 l3
	within 45 check $C1 || broken "no check gets a verdict"
	end=$((SECONDS + 60))
	while [ $SECONDS -lt $end ]; do check $C1; sleep 1; done
	within 20 healthy || broken "$(regioncheck status 2>&1 | grep -i 'backup\|archive' | cut -c1-300)"
	regioncheck status | grep -i 'backup\|archive'
	;;
esac
holds "held after $((SECONDS - began)) s"

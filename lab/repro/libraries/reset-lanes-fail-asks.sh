#!/usr/bin/env bash
# C12, from docs/libraries.md: "When a connection breaks ... the client also closes its idle ones, and repeats the call on a new connection.
# So checks go on when a NAT forgets its connections."
# Backends in three languages are behind the shipped nginx, with three sound coordinators, so each has three streams. Five times a NAT forgets
# the open connections, and resets each when it is next used. New ones work at once. No ask may fail. CONTROL=1: the NAT forgets nothing.
COORDINATORS=3
. "$(dirname "$0")/rig.sh"
build backend
up
balance
backends 32 40
sleep 10
for _ in 1 2 3 4 5; do
	ports=$(ss -Htn state established dst 127.0.7.100:8443 | awk '{ sub(/.*:/, "", $3); print $3 }' | paste -sd,)
	[ -n "${CONTROL:-}" ] || cuts "ip daddr 127.0.7.100 tcp sport {$ports} tcp flags & (syn | rst) == 0 reject with tcp reset;" || setup_failed "no filter"
	sleep 4
done
wait $(pids go node java)
for language in go node java; do [ $(wc -l <$language.verdicts) -gt 1000 ] || setup_failed "$language was not served"; done
grep -h 'ask ' go.log node.log java.log | grep -v 'ask overloaded\|ask unavailable' | cut -c1-220 >failures
cat failures
[ -s failures ] || holds "no ask failed"
broken "asks failed with a broken connection, while new ones worked, in so many seconds: $(for language in go node java; do echo "$language $(grep -c " $language " failures)"; done | xargs)"

#!/usr/bin/env bash
# A20, from the help of `audit feed`: "COMMAND is run for each page ... after a crash a page may come twice, but none is lost."
# The command takes a second to start, as one does that connects somewhere, and appends its input to a file. The feed is killed meanwhile.
# A subject is then erased, and the feed is run again. Each line that the command got must be whole, and the reader must get the erasure.
# CONTROL=1: the feed is not killed.
. "$(dirname "$0")/rig.sh"
up
regioncheck api-keys create --tenant north --scope feed >regulator.key 2>/dev/null
SUBJECT=alice must check $C1
(run backend node $KEY 2 200 >/dev/null) # more than a pipe holds
feed=("$RC" audit feed --api-key-file regulator.key --cursor feed.cursor -- sh -c 'touch started; sleep 1; cat >>reader.jsonl; touch ended')
"${feed[@]}" &
must test -f started
[ -n "${CONTROL:-}" ] || kill -KILL $!
wait $! 2>/dev/null
must test -f ended
must tenant audit erase --subject alice --yes >/dev/null
"${feed[@]}" || setup_failed "the second run failed"

torn=$(jq -R 'try (fromjson | empty) catch 1' reader.jsonl | wc -l)
whole_lines() { jq -R "fromjson? | select($1) | 1" reader.jsonl | wc -l; }
[ $(whole_lines '.claims.sub == "alice"') -gt 0 ] || setup_failed "the reader never had alice's verdict"
erasures=$(whole_lines .erasure)
[ $torn = 0 ] && [ $erasures -gt 0 ] && holds "every line is whole, and the reader has the erasure"
broken "$torn of the reader's $(wc -l <reader.jsonl) lines is no JSON. It keeps alice's verdict, and has $erasures erasures that it can read"

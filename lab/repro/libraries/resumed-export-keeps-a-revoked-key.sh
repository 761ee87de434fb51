#!/usr/bin/env bash
# A5, A27: "A failed run leaves a complete export unchanged." "An export also fails if a key that signed part of it is revoked."
# history.jsonl is whole, and verifies. A later run adds verdicts, one of which is an erased subject's. Meanwhile the signing key is
# rotated and revoked, so that run fails and says "try again". The next run must not spoil the file.
# KILLED=1: the run is killed instead, and the revocation comes afterwards. CONTROL=1: the key is rotated, and not revoked.
. "$(dirname "$0")/rig.sh"
up
audit_key=$(regioncheck keys list | sed -n 's/^Audit key: //p')
old=$(regioncheck keys list | awk '$2 == "signing" { print $1 }')
verified() { regioncheck verify history.jsonl --key $audit_key >verify.log 2>/dev/null; }
must tenant audit export history.jsonl 2>/dev/null
verified || setup_failed "the first export: $(cat verify.log)"

SUBJECT=alice must check $C1
must tenant audit erase --subject alice --yes >/dev/null
(run backend node $KEY 8 400 >/dev/null) # so that the next run takes a moment

"$RC" audit export history.jsonl --api-key-file north.key 2>second.log &
second=$!
python3 - $second <<'P' || setup_failed "the second run was too quick"
import os, signal, sys, time
end = time.time() + 20
while not (os.path.exists("history.jsonl.part") and b'"redacted"' in open("history.jsonl.part", "rb").read(1 << 16)):
    assert time.time() < end
os.kill(int(sys.argv[1]), signal.SIGSTOP)
P
[ -f history.jsonl.part ] && ! grep -q '^{"end"' history.jsonl.part || setup_failed "the second run was too quick"
[ -z "${KILLED:-}" ] || kill -KILL $second
regioncheck keys rotate signing --audit-key cluster/audit.key --force >/dev/null || setup_failed "no rotation"
[ -n "${CONTROL:-}" ] || regioncheck keys revoke $old --force >/dev/null || setup_failed "no revocation"
sleep 2
kill -CONT $second 2>/dev/null
wait $second 2>/dev/null
echo "the second run exited with $?: $(tail -1 second.log)"
verified || broken "the second run spoilt the file: $(cat verify.log)"

tenant audit export history.jsonl 2>/dev/null
code=$?
verified && holds "the third run exited with $code, and the export still verifies"
broken "the third run exited with $code, and replaced the signed end of a good file: $(cat verify.log)"

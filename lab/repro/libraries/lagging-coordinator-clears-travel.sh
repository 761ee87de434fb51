#!/usr/bin/env bash
# api.md: `bad_previous` has a caller ask again without the previous verdict, which clears impossible travel. So no good verdict may get it.
# c2 loses the ledger, and the signing key is rotated with --force through c1. A verdict of the new key then goes to c2 as `previous`.
# CONTROL=1: c2 keeps the ledger.
. "$(dirname "$0")/rig.sh"
up
sleep 6 # so that the set-up holds up no change
REGIONCHECK_URL=$C1 add_tenant south
[ -n "${CONTROL:-}" ] || apart c2 "l1 l2 l3"
REGIONCHECK_URL=$C1 regioncheck keys rotate signing --audit-key cluster/audit.key --force >/dev/null || setup_failed "no rotation"
SUBJECT=ann must check $C1
post $C2/v1/challenges -d "$(jq --arg key $KEY '{region: "US", subject: "ann", subject_key: $key, near_km: 100, previous: .token}' verdict.json)" >answer.json
is '.code == "bad_previous"' answer.json && broken "c2 gave bad_previous for a good verdict"
is '.token or .code == "unavailable"' answer.json || setup_failed "c2 said: $(cat answer.json)"
holds "c2 gave $(jq -r '.code // "a challenge"' answer.json)"

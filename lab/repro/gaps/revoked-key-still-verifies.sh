#!/bin/bash
# docs/operations-keys.md, after a theft: an export that the revoked key signed must not pass `verify` with the audit key that is then in force.
# It runs the runbook's commands for the signing key. A runbook that has none, as 0.8.0's, says only to rotate the key and revoke the old one.
# RUNBOOK names another release's page, and RIGS the folder of the testers' scripts. CONTROL=1 replaces the audit key, whatever the page says.
source "${RIGS:-$(dirname "$0")/..}/timing/rig.bash"
up
py -c 'from bettor import *; [check("US") for _ in range(3)]'
regioncheck audit export old.jsonl --api-key-file north.key 2>/dev/null || setup_failed "no export"
audit_key=cluster/audit.key new_audit_key=audit-2.key
sed -n '/^\*\*The signing key/,/^\*\*A coordinator/p' "${RUNBOOK:-$ROOT/docs/operations-keys.md}" | sed -n '/^```sh/,/^```$/{/^```/!p}' >steps.sh
if [ -s steps.sh ]; then
	source steps.sh
else
	regioncheck keys rotate signing --audit-key $audit_key --force
	regioncheck keys revoke "$(regioncheck keys list | awk '$2 == "signing" && $3 == "retired" {print $1}')" --force
fi
stolen=$(regioncheck keys list | awk '$2 == "signing" && $3 == "revoked" {print $1}')
[ -n "$stolen" ] || setup_failed "no revocation"
if [ -n "${CONTROL:-}" ]; then regioncheck keygen audit-3.key >/dev/null && regioncheck keys endorse audit-3.key || setup_failed "no new audit key"; fi
key=$(regioncheck keys list | grep -o 'ed25519:[A-Za-z0-9_-]*')
regioncheck audit export new.jsonl --api-key-file north.key 2>/dev/null && regioncheck verify new.jsonl --key "$key" >/dev/null 2>&1 || setup_failed "a new export does not verify"
regioncheck verify old.jsonl --key "$key" 2>/dev/null && { echo "BROKEN: an export that the revoked key $stolen signed is VERIFIED"; exit 1; }
echo held

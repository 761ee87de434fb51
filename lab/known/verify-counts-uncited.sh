#!/bin/bash
# The evidence under a statement is replaced with other verdicts of the same checkpoint. `verify` should not count them as cited.
# Depends on timing: the statement and the export must have the same checkpoint.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/watched.sh"
swapped() {
	rm -f all.jsonl
	statement && tenant audit export all.jsonl >/dev/null || return
	sed '/^{"export"/,$d' statement.txt | cat - all.jsonl >given.txt
	regioncheck verify given.txt --key "$(<audit.pub)" >said.txt && grep -E '^The cited.*[1-9][0-9]* (CONFIRMED|INCONCLUSIVE)' said.txt
}
# Only `init` is asked for the audit key.
regioncheck() {
	if [ $1 = init ]; then "$RC" "$@" --json | jq -er .audit_key >audit.pub; else "$RC" "$@"; fi
}
up
enrol web 24h
must statement
within 20 swapped && shows "verify reports cited verdicts for a server that was never checked"
holds "verify counted no other verdict"

#!/bin/bash
# A plan has ten replicas, which is one too many. The dry run should refuse it, as the real run does.
# Depends on timing: on a crowded machine the dry run may be refused for another reason.
. "$(dirname "$0")/lib/cluster.sh"
up
jq '.nodes += [range(4; 11) | {name: "l\(.)", role: "ledger", address: "127.0.8.\(.):7400"}]' plan.json >ten.json
regioncheck apply cluster --plan ten.json --dry-run || holds "the dry run refused it"
regioncheck apply cluster --plan ten.json && holds "both accepted it"
shows "the dry run passed, and the real run was refused half way"

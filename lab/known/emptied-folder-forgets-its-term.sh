#!/bin/bash
# No term should have two leaders, even after most data folders were emptied. This plays the seed of the simulation in which one does.
. "$(dirname "$0")/lib/cluster.sh"
cd "$lib/../../.." || exit
said=$(CGO_ENABLED=0 go test ./internal/ledger/consensus -run '^TestRandomRollbacks$/^5_replicas$' -first-seed 1614 -seeds 1 2>&1) && holds "the seed 1614 passes"
[[ $said == *"--- FAIL: TestRandomRollbacks"* ]] || setup_failed "$said"
shows "a term is used twice with the seed 1614"

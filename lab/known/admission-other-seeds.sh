#!/bin/bash
# Admission's simulation should pass with any seed. This plays the test that fails with most.
. "$(dirname "$0")/lib/cluster.sh"
cd "$lib/../../.." || exit
name=TestAWanderingCapacityIsFollowedWithoutSwinging
for seed in 5 27; do
	said=$(CGO_ENABLED=0 go test ./internal/coordinator/admit -run "^$name\$" -seed $seed 2>&1) && continue
	[[ $said == *"--- FAIL: $name"* ]] || setup_failed "$said"
	shows "$name fails with the seed $seed"
done
holds "it passes with the seeds that it failed with"

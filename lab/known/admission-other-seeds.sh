#!/bin/bash
# Admission's simulation should pass with any seed. This plays each test with the seeds that it is known to fail with.
. "$(dirname "$0")/lib/cluster.sh"
cd "$lib/../../.." || exit
failing=
for pair in TestAWanderingCapacityIsFollowedWithoutSwinging:{5,27} TestTheBacklogOfAPauseDoesNotStand:1002 TestTheBacklogOfAFailoverMayDrainSlowly:1001; do
	name=${pair%:*}
	said=$(CGO_ENABLED=0 go test ./internal/coordinator/admit -run "^$name\$" -seed "${pair#*:}" 2>&1) && continue
	[[ $said == *"--- FAIL: $name"* ]] || setup_failed "$said"
	failing+=" $pair"
done
[ -z "$failing" ] || shows "these tests and seeds fail:$failing"
holds "they pass with the seeds that they failed with"

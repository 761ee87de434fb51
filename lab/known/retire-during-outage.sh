#!/bin/bash
# Two verifiers of five are off for a moment. To retire two others meanwhile should need --force.
# Depends on timing: on a crowded machine the retirement may be refused for another reason.
. "$(dirname "$0")/lib/cluster.sh"
uncovered() { ! measure $C1 submission.json && is '.code == "no_coverage"' challenge.json; }
up
stop v4 v5
sleep 5
for name in v1 v2; do
	regioncheck verifiers retire $name || holds "a retirement was refused"
done
start v4 v5
sleep 10
within 10 uncovered && shows "with every verifier that is left up, no region is surrounded"
holds "asks get challenges"

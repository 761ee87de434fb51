#!/bin/bash
# While its slots are refused for load, or the ledger keeps stopping, a host submits only its lucky slots. It should be flagged.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/worker/watch expect_failure TestAHostThatWithholdsSlotsInOutagesIsFlagged "the slots that it withheld count for nothing"

#!/bin/bash
# Each request to the archive takes 150 ms, and a coordinator has many look-ups under way. They should be answered.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/ledger expect_failure TestLookUpsThatAreQuickEnoughAloneEndInTimeTogether "look-ups queue until their callers leave"

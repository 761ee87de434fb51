#!/bin/bash
# A sudden load that the ledger has room for should be admitted, also if its provers are slow.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
expect_failure TestASuddenLoadThatFitsIsNotRefusedForItsUnsubmittedChallenges "asks are refused while the ledger has room"

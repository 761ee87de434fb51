#!/bin/bash
# After a pause of the ledger, refusals should end although delay spikes fill nine tenths of the time.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
expect_failure TestLongSpikesDoNotKeepTheBudgetOfAPause "asks are still refused 11 to 21 s after the pause"

#!/bin/bash
# An expiry from a history whose clocks were ahead comes on a late list. Its verdicts should leave that history's packs.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/ledger/store expect_failure TestALateExpiryReachesALostHistorysPacks "an expired verdict stays in a pack that was moved aside"

#!/bin/bash
# Between an erasure and its purge, an archived pack is replaced by a copy that is purged already. The erased contexts should leave the search index.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/ledger/store expect_failure TestAPackThatIsPutBackPurgedLeavesNoContextInTheIndex "an erased context's keyed hash stays in the search index"

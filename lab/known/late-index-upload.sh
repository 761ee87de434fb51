#!/bin/bash
# An upload of part of the search index lands after its segment has been deleted. The next purge should delete it.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/ledger/store expect_failure TestAShardThatLandsAfterItsSegmentWasDeletedIsDeletedToo "keyed hashes of erased subjects and contexts stay in the bucket"

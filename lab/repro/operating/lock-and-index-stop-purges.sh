#!/bin/bash
# docs/erasure.md: an object lock only "delays" a purge, and "a lost or locked pack holds up only the tenants that it may have verdicts of".
# The bucket has a lock of 20 s. One subject is erased, whose verdicts are in packs whose locks have ended. Another tenant goes on
# checking, so the search index keeps merging. There is no fault, and one leader. CONTROL=1 stops those checks at the erasure.
. "$(dirname "$0")/enter"

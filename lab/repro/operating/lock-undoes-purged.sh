#!/bin/bash
# docs/erasure.md: `audit erasure ID` says when a purge is complete, and only "a locked object" that holds the data delays it.
# The bucket has an object lock. An erasure is purged, its data is in no version, and checks go on. Then the lead moves once.
# MODE=pending moves the lead more often than the lock lasts, before the purge has ended. CONTROL=1 leaves the lead where it is.
. "$(dirname "$0")/enter"

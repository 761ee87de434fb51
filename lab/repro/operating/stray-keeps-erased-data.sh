#!/bin/bash
# docs/erasure.md: `audit erasure ID` says when the purge is complete, "including stray packs". "Erasures and expiries apply to them too."
# The cluster is put back to images of its disks, and takes the archive over. A subject with verdicts in the time that was given up is erased.
# The copy that the runbook has `backup fetch` make is used only to read the bucket's packs. CONTROL=1 makes one check before the erasure.
. "$(dirname "$0")/enter"

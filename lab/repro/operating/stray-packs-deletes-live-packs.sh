#!/bin/bash
# docs/ledger-storage.md: `replica stray-packs` lists the packs left over from the lost history, and `--delete` "exits with 4 until all
# recovered verdicts are packed". The cluster is put back to images of its disks, and takes the archive over as the runbook says.
# Checks go on while the operator deletes the stray packs, from a bucket that takes 50 ms for a request.
# MODE=clone says --from-clone in place of --from-rollback. CONTROL=1 makes those checks after the deletion.
. "$(dirname "$0")/enter"

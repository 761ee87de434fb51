#!/bin/bash
# docs/ledger-storage.md: "The bucket is fenced, so that only one ledger writes to it. [...] Clones are fenced as well."
# The folders of a stopped cluster are copied file by file to a staging network, where a subject is erased. That clone is fenced out,
# and nobody ever runs take-archive in it. The real cluster restarts, and `status` asks for take-archive there, which the operator runs.
# MODE=idle leaves out the clone's erasure. CONTROL=1 stops the clone before the take-archive.
. "$(dirname "$0")/enter"

#!/bin/bash
# docs/operations-nodes.md: "A standby that is no longer needed deletes its copy. Until it has [...] no erasure is called purged."
# The spare l4 copies the ledger and crashes, and is taken out again. The replica l5 is then added, and leads. l4 returns.
# An erasure must be called purged, with no copy left. It takes 12 minutes. CONTROL=1 has l1 lead. RIGS names the folder of the testers' scripts.
rigs=$(cd "${RIGS:-$(dirname "$0")/..}" && pwd)
LIMIT=${LIMIT:-1000}
. "$rigs/runbooks/enter"

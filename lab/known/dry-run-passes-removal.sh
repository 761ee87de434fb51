#!/bin/bash
# A plan leaves out c1, the only coordinator that `apply` is told of. A dry run should refuse it, since the real run cannot do it.
. "$(dirname "$0")/lib/cluster.sh"
apply=("$RC" apply cluster --plan smaller.json --remove --url "$C1")
up
jq '.nodes |= map(select(.name != "c1"))' plan.json >smaller.json
within 30 "${apply[@]}" --dry-run || holds "the dry run refuses"
# The real run would try for ever.
timeout 60 "${apply[@]}" >apply.log 2>&1 &
within 60 grep -q "cannot remove itself" apply.log && shows "the dry run passes, and the real run is refused"
holds "the real run is not refused"

#!/bin/bash
# A gateway answers a put with 504, and delivers it after an erasure has been purged. The store takes no conditional puts.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/erasure.sh"
bucket
touch gateway
up
SUBJECT=forget-me must check $C1
must erase nobody
must has_pack late
rm gateway
must has_pack bucket
must erase forget-me
must purged
pack=$(basename "$(compgen -G 'late/*.pack' | head -n 1)")
cmp -s late/$pack bucket/$pack && setup_failed "the purge did not change the pack"
cp late/$pack bucket
within 20 purged && shows "the erasure counts as purged, and the bucket has had the whole verdict again"
holds "the erasure no longer counts as purged"

#!/bin/bash
# The cluster is stopped, and a clone starts from images of its disks, which keep every byte and inode. Here the folders
# themselves are the images, and copies of them stand for the real ledger. An erasure in the clone should leave the archive alone.
# Depends on timing: the clone waits 30 s for another holder.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/erasure.sh"
bucket
up
SUBJECT=keep-me must check $C1
must erase nobody
must has_pack bucket
must purged
stop l1 l2 l3
cp -a data real
cp -a bucket before
start l1 l2 l3
# One request, which waits for the archive. Repeats would each be an erasure, and a burst of those is purged minutes apart.
post $C1/v1/audit/erasures -d '{"subject":"keep-me"}' -H "Idempotency-Key: $(openssl rand -hex 16)" --retry 60 --retry-max-time 60 --retry-delay 1 --retry-connrefused -o erasure.json
is .id erasure.json || setup_failed "the erasure did not succeed in a minute"
within 60 purged || holds "the clone did not purge the archive"
for pack in before/*.pack; do
	cmp -s $pack bucket/${pack#*/} || shows "the clone rewrote the real ledger's only copy of a verdict"
done
holds "the packs are as they were"

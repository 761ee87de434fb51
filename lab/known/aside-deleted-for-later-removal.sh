#!/bin/bash
# Only l2 and l3 hold a later verdict. l3 moves its damaged files aside, l2's disk is lost, and
# the ledger is forced. Then a subject that has no verdict is erased, so those files should stay.
# Depends on timing: l2 must die before l3 has caught up.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
packed() { load -rate 0:200 -d 3 >/dev/null && [ -f data/l3/snapshot ]; }
aside() { compgen -G 'data/l3/damaged-*' >/dev/null; }
gone() { ! grep -rqa "$1" data; }
LEDGER_FLAGS="--window 128KiB"
up
must packed
crash l1
SUBJECT=only-copy within 10 check $C1 || holds "two replicas saved no verdict"
sleep 1
crash l2 l3
python3 -c "f = open('data/l3/snapshot', 'r+b'); b = f.read(21); f.seek(20); f.write(bytes([b[20] ^ 1])); f.close()"
# l3 then sees both the others, but no leader.
apart l1 l2
start l1 l2 l3
within 20 aside || holds "nothing was moved aside"
crash l2
rm -r data/l2
whole
sleep 3
regioncheck replica force --credentials cluster/nodes/l1 --accept-loss || holds "the ledger was not forced"
sleep 2
start l2
must tenant audit erase --subject nobody --yes
within 40 gone only-copy && shows "the last copy of a returned verdict was deleted, though it lay beside no erased data"
holds "the files are still there"

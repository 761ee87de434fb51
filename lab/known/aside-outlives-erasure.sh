#!/bin/bash
# l3's snapshot has a flipped bit, so it moves its files aside. Before it has caught up, the ledger is forced.
# A subject is erased afterwards, and should leave every data folder.
# Depends on timing: l2 must die before l3 has caught up.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/load.sh"
packed() { load -rate 0:200 -d 3 >/dev/null && [ -f data/l3/snapshot ]; }
aside() { compgen -G 'data/l3/damaged-*' >/dev/null; }
erase() { tenant audit erase --subject forget-me --yes; }
gone() { ! grep -rqa forget-me data; }
LEDGER_FLAGS="--window 128KiB"
up
must packed
SUBJECT=forget-me must check $C1
sleep 1
crash l1 l2 l3
python3 -c "f = open('data/l3/snapshot', 'r+b'); b = f.read(21); f.seek(20); f.write(bytes([b[20] ^ 1])); f.close()"
# l3 then sees both the others, but no leader.
apart l1 l2
start l1 l2 l3
within 20 aside || holds "nothing was moved aside"
crash l2
whole
sleep 3
regioncheck replica force --credentials cluster/nodes/l1 --accept-loss || holds "the ledger was not forced"
sleep 2
start l2
within 40 healthy || holds "the cluster was not healthy in time"
must erase
within 40 gone && holds "the subject is gone"
grep -rqa forget-me data/l3/damaged-* && shows "l3 keeps an erased subject in a folder that it made itself"
holds "the subject is not in what l3 moved aside"

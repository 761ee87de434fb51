#!/bin/bash
# The signing key is rotated after a backup, and the restore has every list. Every answer with the published keys should have it.
# Depends on timing: a request must come before the coordinator has made the rotation again.
. "$(dirname "$0")/lib/cluster.sh"
up
must regioncheck backup backup --credentials cluster/nodes/l1
must regioncheck keys rotate signing --force --audit-key cluster/audit.key
must regioncheck keys list >keys.txt
key=$(awk '$2 == "signing" && $3 == "active" {print $1}' keys.txt | tail -n 1)
sleep 3
stop l1 l2 l3
rm -r data/l?
cat cluster/nodes/l?/ledger-erasures.json >lists.json
regioncheck restore backup --credentials cluster/nodes/l1 --data data/l1 --erasures lists.json --accept-loss || setup_failed "no restore"
for url in $C1 $C2; do
	timeout 10 curl -s --cacert cluster/ca.pem --rate 300/s -w '\n' "$url/.well-known/jwks.json?[1-3000]" >"answers${url//[^0-9]/}" &
done
start l1
sleep 11
cat answers* | grep '"keys".*]}' | grep -v -- "$key" >old && shows "the restored service published keys that lack the one in use"
holds "every answer had the key"

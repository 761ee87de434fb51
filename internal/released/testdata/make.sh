#!/bin/bash
# Fills a new folder with what a release stores. Run it once for each release, with that release's
# regioncheck on the PATH:  make.sh 0.8.0
set -euo pipefail
umask 077
mkdir "$1" "$1/answers" && out=$(cd "$1" && pwd)
source "$(dirname "$0")/lib.sh"

# The prover seems to be near v1 and v2. v6 and v7 are listed too far from each other alone, which makes a dispute.
cat > plan.json <<END
{"nodes": [
  {"name": "l1", "role": "ledger", "address": "127.0.77.1:17400"},
  {"name": "l2", "role": "ledger", "address": "127.0.77.2:17400"},
  {"name": "l3", "role": "ledger", "address": "127.0.77.3:17400"},
  {"name": "c1", "role": "coordinator", "address": "127.0.77.11:17443", "node_address": "127.0.77.11:17401"},
  $(verifier 1 13 10 60), $(verifier 2 13.05 10 60), $(verifier 3 8 13 900), $(verifier 4 7 10 900),
  $(verifier 5 8 7 900), $(verifier 6 13 9.3 40), $(verifier 7 13 10.7 40)]}
END
regioncheck init cluster --plan plan.json --json > init.json
cp -r cluster/nodes/c1 "$out/founder"
for n in l1 l2 l3; do start ledger $n; done
start coordinator c1
for n in 1 2 3 4 5 6 7; do start verifier v$n; done
retry regioncheck tenants add northline
regioncheck tenants add cobalt
regioncheck api-keys create --tenant northline --scope check,audit,regions,fleet --label backend > cluster/northline.key
spare=$(regioncheck api-keys create --tenant cobalt --scope audit --label spare)
regioncheck api-keys revoke "$(printf %s "$spare" | sha256sum | cut -c 1-12)"
region wide "$(box -10 -10 30 30)" --centre 10,10
region edge "$(box 9 9 11 13)" --centre 10,10
region far "$(box 9 9 11 11)" --centre 10,10 --tenant northline
# This backup lacks nearly all that the replicas' lists will hold.
regioncheck backup "$out/early-backup" --credentials cluster/nodes/l1

sleep 5
for n in v6 v7; do regioncheck verifiers drain $n --force; done
as=(--api-key-file cluster/northline.key)
retry outcome CONFIRMED wide --subject alice --context 'wager 1' --hint 10,10 "${as[@]}"
retry outcome INCONCLUSIVE edge --subject 'bób' --waive anchor,survive_liar "${as[@]}"
retry outcome REJECTED far --subject carol --waive anchor,survive_liar "${as[@]}"
region wide "$(box -10 -10 31 31)" --centre 10,10
regioncheck keys rotate sealing --force
regioncheck keys rotate signing --force --audit-key cluster/audit.key
regioncheck keys stage authority
regioncheck nodes rotate c1 l2
retry outcome CONFIRMED wide --subject alice --two-anchors "${as[@]}"

# A record can also hold a device's position, expected addresses and a proof of data.
head -c 64K /dev/urandom > "$out/data.bin"
(cd "$out" && regioncheck data commit data.bin --as /data.bin --out data.index --json > answers/commit.json)
with_device() {
	jq -n --arg key "$public" '{region: "wide", subject: "frank", subject_key: $key, near_km: 2000, reference: "pass",
		device: {position: {lat: 12, lon: 10}, accuracy_km: 0.05}}' |
		curl -fsS --noproxy '*' --cacert cluster/ca.pem -H "Authorization: Bearer $(cat cluster/northline.key)" \
			-H 'Content-Type: application/json' -d @- "$REGIONCHECK_URL/v1/challenges" |
		(regioncheck prove - --key frank.key --json || true) | grep '"decision"'
}
public=$(regioncheck keygen frank.key)
retry with_device
retry outcome CONFIRMED wide --subject heidi --device 13,10 --accuracy-km 0.05 --near-km 2000 --network cable --patience-ms 200 "${as[@]}"
regioncheck data commit "$out/data.bin" --out local.index --json > local.json
retry outcome CONFIRMED wide --subject grace --expect-address 127.0.0.0/16 --commitment "$(jq -r .commitment local.json)" --data local.index "${as[@]}"

printf 'name,country,site,lat,lon,interval,key\nweb-1,wide,Here,13,10,5s,\nweb-2,wide,Here,13,10,1h,\nweb-3,wide,Here,13,10,1h,\n' > servers.csv
regioncheck fleet enrol servers.csv "${as[@]}"
regioncheck fleet tokens create --uses 2 "${as[@]}" > fleet.token
agent() { regioncheck agent --tenant northline --name web-1 --key server.key --join-token-file fleet.token --once; }
retry agent
regioncheck fleet change web-1 --interval 6s "${as[@]}"
regioncheck fleet change web-1 --labels "$(seq -s , -f 'customer-%g' 20)" "${as[@]}"
regioncheck api-keys create --tenant northline --scope customer --server-label customer-20 > cluster/customer.key
regioncheck fleet remove web-2 web-3 "${as[@]}"

# An erasure leaves redactions, and has the replicas pack their logs. That of a server also stores the servers' states.
retry outcome CONFIRMED wide --subject web-3 "${as[@]}"
regioncheck audit erase --subject web-3 --tenant northline --yes
regioncheck tenants set cobalt --retention-days 3653
regioncheck audit holds add --subject dave --label 'case 1' --tenant cobalt
regioncheck audit holds least-age 30 --tenant cobalt
sleep 5 && retry purged

# A restore leaves its mark in the log and an outage in the catalog, and its jump in the sequence brings on a checkpoint.
# The leader's last verdict reaches no other replica, and so is set aside.
regioncheck replica lead l1 --credentials cluster/nodes/l1
kill -STOP "$(cat l2.pid)" "$(cat l3.pid)"
timeout 2 regioncheck check wide --subject erin --hint 10,10 "${as[@]}" || true
regioncheck backup before --credentials cluster/nodes/l1 || true
kill -9 "$(cat l2.pid)" "$(cat l3.pid)" && rm l2.pid l3.pid
stop l1 && rm -r data/l?
sleep 3
regioncheck restore before --credentials cluster/nodes/l1 --data data/l1 --accept-loss
start ledger l1
for n in l2 l3; do
	retry regioncheck replica replace $n > token
	rm -r cluster/nodes/$n && regioncheck join cluster/nodes/$n --token-file token
	start ledger $n
done
retry regioncheck replica lead --auto --credentials cluster/nodes/l1
retry agent
retry outcome REJECTED far --subject carol --waive anchor,survive_liar "${as[@]}"
regioncheck verifiers add v8 --address 127.0.77.28:17402 --metro M8 --position 10,10 --error-km 100 > /dev/null
# A verifier's revocation leaves a fence in the catalog, and a lasting change in the replicas' lists.
regioncheck verifiers add v9 --address 127.0.77.29:17402 --metro M9 --position 10,11 --error-km 100 > token
regioncheck join v9 --token-file token
retry regioncheck verifiers revoke v9
# The lists also say what each kind of revocation means, as the entries of the kind redo that a recovery would write.
regioncheck verifiers add v8 --address 127.0.77.28:17402 --metro M8 --position 10,10 --error-km 100 > /dev/null
regioncheck keys recovery cluster/second-recovery.key
regioncheck keys revoke "$(regioncheck keys stage signing --json | jq -r .id)"
regioncheck fleet tokens revoke "$(regioncheck fleet tokens create --json "${as[@]}" | jq -r .id)" "${as[@]}"
regioncheck fleet tokens create "${as[@]}" > /dev/null # The restore has ended the first.
regioncheck keygen other-audit.key
regioncheck keys endorse other-audit.key
regioncheck keys endorse cluster/audit.key
sleep 6

answer audit audit --tenant northline
answer set-aside audit set-aside --tenant northline
grep erin "$out/answers/set-aside.json"
answer holds audit holds list --tenant cobalt
answer tenants tenants list
answer api-keys api-keys list
answer regions region list --tenant northline
answer keys keys list
answer lists backup lists cluster/nodes/l?/ledger-erasures.json
regioncheck audit export "$out/export.jsonl" --tenant northline
regioncheck verify "$out/export.jsonl" --key "$(jq -r .audit_key init.json)" --json > "$out/answers/verify.json"
jq -r .audit_key init.json > "$out/audit.pub"
regioncheck audit checkpoint --tenant northline > "$out/log.checkpoint"
regioncheck audit export "$out/extract.jsonl" --subject alice --tenant northline
regioncheck fleet statement --from "$(date -u +%F)" --tenant northline > "$out/statement.txt"
today=(--from "$(date -u +%F)" --api-key-file cluster/customer.key)
regioncheck audit export "$out/label.jsonl" --label customer-20 "${today[@]}"
regioncheck fleet statement "${today[@]}" > "$out/label-statement.txt"
stop c1
regioncheck backup "$out/backup" --credentials cluster/nodes/l1
# One replica is killed, so that its index is behind its log. The others suspend it before they stop.
kill -9 "$(cat l3.pid)" && rm l3.pid
for file in *.pid; do stop "${file%.pid}"; done
rm -r cluster/nodes/v[2-7]
cp -r cluster data "$out"

#!/bin/bash
# Adds to a release's folder a second cluster's whole bucket, with sliced and grouped packs, the search index and the backup.
# Run it after make.sh. CARRYING is a folder with the release's program, built with -tags alwayscarry:  .ci/archive make-archive.sh 0.8.0
set -euo pipefail
umask 077
mkdir "$1/archived" "$1/archived/answers" && out=$(cd "$1/archived" && pwd)
source "$(dirname "$0")/lib.sh"

cat > plan.json <<END
{"nodes": [
  {"name": "l1", "role": "ledger", "address": "127.0.77.1:17400"},
  {"name": "c1", "role": "coordinator", "address": "127.0.77.11:17443", "node_address": "127.0.77.11:17401"},
  $(verifier 1 13 10 60), $(verifier 2 13.05 10 60), $(verifier 3 8 13 900), $(verifier 4 7 10 900), $(verifier 5 8 7 900)]}
END
regioncheck init cluster --plan plan.json --json | jq -r .audit_key > "$out/audit.pub"
start ledger l1 --archive "$TEST_ARCHIVE"
start coordinator c1
for n in 1 2 3 4 5; do start verifier v$n; done
retry regioncheck tenants add northline
region wide "$(box -10 -10 30 30)" --centre 10,10
checks() { seq "$1" "$2" | xargs -P 4 -I N regioncheck check wide --subject bettor-N --context 'wager N' --tenant northline > /dev/null || true; }

# Packs form groups once five tenants have verdicts.
for tenant in east west south closed; do
	regioncheck tenants add $tenant
	retry outcome CONFIRMED wide --tenant $tenant
done
regioncheck api-keys create --tenant northline --scope feed --region wide --label regulator > /dev/null

# The erasure ends a pack that is large enough to be sliced.
checks 1 2200
regioncheck audit erase --subject bettor-7 --tenant northline --yes
sleep 5 && retry purged

# These verdicts have the claims that a sportsbook uses.
regioncheck region recheck wide --speed-kmh 105 --max-seconds 1200
echo "{\"type\": \"Feature\", \"properties\": {\"name\": \"Stadium\"}, \"geometry\": {\"type\": \"Polygon\", \"coordinates\": $(box 10.1 13.1 10.2 13.2)}}" |
	regioncheck region zones upload wide -
alice=(wide --subject alice --tenant northline --near-km 100 --accuracy-km 0.05 --zones-by-device --json)
previous=$( (regioncheck check "${alice[@]}" --device 13,10 --trigger sign_in || true) | jq -er .token)
regioncheck check "${alice[@]}" --device 13.15,10.15 --trigger movement --previous "$previous" --device-flag mocked --measured-at "$(date -u +%FT%TZ)" || true
# The key is the curve's generator. Nobody answers for it.
regioncheck api-keys create --tenant northline --scope check > northline.key
post() { curl -fsS --noproxy '*' --cacert cluster/ca.pem -H "Authorization: Bearer $(cat northline.key)" --json @- "$REGIONCHECK_URL/v1/$1"; }
echo '{"region": "wide", "subject": "alice", "subject_key": "p256:A2sX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKW"}' |
	post challenges | jq '{token, reports: []}' | post verdicts

# From here on, two verifiers leave their answers for the judge to check.
for n in v1 v3; do stop $n && PATH=$CARRYING:$PATH start verifier $n; done
carried() { (regioncheck check wide --subject alice --tenant northline --json || true) | jq -e '.rule == 6 and .outcome == "CONFIRMED"'; }
retry carried

# An index needs eight packs.
stop l1
start ledger l1 --archive "$TEST_ARCHIVE" --window 64KiB
retry outcome CONFIRMED wide --tenant east
s3() { curl -fsS --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$@"; }
objects() { s3 "$TEST_ARCHIVE?list-type=2" | grep -oP '(?<=<Key>)[^<]*[^/<](?=<)'; }
for ((n = 2201; $(objects | grep -c ^shards/) == 0; n += 50)); do checks $n $((n + 49)) && sleep 2; done
regioncheck tenants close closed
regioncheck audit erase --subject bettor-8 --tenant northline --yes
sleep 5 && retry purged

answer tenants tenants list
answer regions region list --tenant northline
answer alice audit --subject alice --tenant northline
answer wager audit --context 'wager 9' --tenant northline
answer west audit --tenant west
regioncheck audit checkpoint --tenant northline > "$out/log.checkpoint"
regioncheck audit export "$out/extract.jsonl" --subject alice --tenant northline
sleep 35 # for the backup, which waits 30 s after a restart
for file in *.pid; do stop "${file%.pid}"; done
for name in $(objects); do s3 --create-dirs -o "$out/bucket/$name" "$TEST_ARCHIVE/$name"; done
cp cluster/recovery.key "$out"

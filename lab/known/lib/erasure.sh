# shellcheck shell=bash
# What the cases of erasure add to cluster.sh.

# bucket starts bucket.go, and makes it the replicas' archive. Call it before `up`.
bucket() {
	"$BUILT/bucket" &
	export AWS_ACCESS_KEY_ID=case AWS_SECRET_ACCESS_KEY=case
	export LEDGER_FLAGS="--archive http://127.0.7.100:9000/packs"
}
# erase SUBJECT also makes the replicas pack their logs. `purged` succeeds once the service says that its data is gone.
erase() { post $C1/v1/audit/erasures -d '{"subject":"'$1'"}' >erasure.json && is .id erasure.json; }
purged() { call north "$C1/v1/audit/erasures/$(jq -r .id erasure.json)" >purged.json && is .purged purged.json; }
# has_pack FOLDER
has_pack() { compgen -G "$1/*.pack" >/dev/null; }

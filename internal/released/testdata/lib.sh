# shellcheck shell=bash
# What make.sh and make-archive.sh share. It moves to a temporary folder.
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT
cd "$work"

start() { regioncheck "$1" --credentials "cluster/nodes/$2" --data "data/$2" "${@:3}" 2>> "$2.log" & echo $! > "$2.pid"; }
stop() { kill "$(cat "$1.pid")" && wait "$(cat "$1.pid")" && rm "$1.pid"; }
retry() { for _ in $(seq 30); do "$@" && return; sleep 0.5; done; return 1; }
outcome() { (regioncheck check "${@:2}" || true) | grep "$1"; }
verifier() {
	printf '{"name": "v%s", "role": "verifier", "address": "127.0.77.2%s:17402", "metro": "M%s",
		"position": {"lat": %s, "lon": %s}, "error_km": %s}' "$1" "$1" "$@"
}
box() { printf '[[[%s,%s],[%s,%s],[%s,%s],[%s,%s],[%s,%s]]]' "$1" "$2" "$3" "$2" "$3" "$4" "$1" "$4" "$1" "$2"; }
region() { echo "{\"type\": \"Polygon\", \"coordinates\": $2}" | regioncheck region upload "$1" - "${@:3}"; }

answer() { regioncheck "${@:2}" --json > "$out/answers/$1.json"; }
purged() { ! regioncheck replica status --credentials cluster/nodes/l1 --json | grep -q purging; }
export REGIONCHECK_URL=https://127.0.77.11:17443 REGIONCHECK_CA=cluster/ca.pem REGIONCHECK_API_KEY_FILE=cluster/admin.key

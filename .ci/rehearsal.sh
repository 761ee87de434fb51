# shellcheck shell=bash
# For scripts that run the cluster of the manual's rehearsal in the current folder.

export REGIONCHECK_URL=https://127.0.7.11:8443 REGIONCHECK_CA=cluster/ca.pem REGIONCHECK_API_KEY_FILE=cluster/admin.key
sed -n "/^cat > plan.json/,/^END/p" "$(dirname "${BASH_SOURCE[0]}")/../docs/operations.md" | bash

# eventually SECONDS COMMAND...
eventually() {
	local end=$((SECONDS + $1))
	until "${@:2}" >last.out 2>&1; do
		[ $SECONDS -lt $end ] || { echo "gave up on: ${*:2}" && cat last.out && exit 1; }
		sleep 1
	done
}

# The region is so wide that a busy machine is confirmed in it.
confirm_a_check() {
	eventually 60 regioncheck status
	eventually 60 regioncheck tenants add northline
	echo '{"type": "Polygon", "coordinates": [[[-130,20], [-80,20], [-80,55], [-130,55], [-130,20]]]}' >west.geojson
	eventually 60 regioncheck region upload west west.geojson --centre 39,-105.5
	eventually 60 regioncheck check west --tenant northline
}

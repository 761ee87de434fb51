# shellcheck shell=bash
# `enter SECONDS` runs the Python on its standard input with busy.py, in namespaces and a folder of its own. KEEP=DIR keeps the logs.
enter() {
	local here; here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
	export RC=${RC:-$PWD/bin/regioncheck} WEED=${WEED:-$PWD/dist/tools/bin/weed} PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$here
	unset REGIONCHECK_API_KEY {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
	umask 077
	dir=$(mktemp -d) || exit 2
	trap '[ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp "$dir"/*.log "$dir"/*.txt "$KEEP"; }; rm -rf "$dir"' EXIT
	cd "$dir" && cat >case.py && go build -o load "$here/load.go" || exit 2
	LOAD=$dir/load timeout -s KILL "${1:-170}" unshare -nmpf --kill-child --mount-proc /usr/bin/python3 case.py </dev/null
	code=$?
	exit $((code > 1 ? 2 : code))
}

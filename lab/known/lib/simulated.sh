# shellcheck shell=bash
# What the cases that a Go test plays add to cluster.sh.

# expect_failure TEST SENTENCE plays a test of known_test.go in PACKAGE, or else in admission's, and ends the case.
expect_failure() {
	local said
	said=$(CGO_ENABLED=0 go test -C "$(dirname "${BASH_SOURCE[0]}")/../../.." -tags known "./${PACKAGE:-internal/coordinator/admit}" -run "^$1\$" 2>&1) && holds "$1 passes"
	[[ $said == *"--- FAIL: $1"*"Error Trace"* ]] || setup_failed "$said"
	echo "$said"
	shows "$2"
}

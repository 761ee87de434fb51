# shellcheck shell=bash
# What the cases of wrong clocks add to cluster.sh.

# clocks SECONDS NODE... sets the nodes' clocks so far ahead of the true time. 0 corrects them.
clocks() {
	signal STOP "${@:2}"
	sleep 0.1
	python3 "${lib:?}/shift.py" $1 $(pids "${@:2}") || setup_failed "the clocks cannot be set"
	signal CONT "${@:2}"
}

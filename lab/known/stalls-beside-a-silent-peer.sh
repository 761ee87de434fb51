#!/bin/bash
# c2 is frozen. c1 stalls once for 0.8 s, and then for 0.3 s in every 1.1 s. It should give a verdict within 5 s.
# Depends on timing: one long enough gap between stalls ends the wait.
. "$(dirname "$0")/lib/cluster.sh"
stall() {
	signal STOP c1
	sleep $1
	signal CONT c1
}
up
must measure_all $C1 early.json
signal STOP c2
sleep 1
stall 0.8
for _ in $(seq 14); do
	sleep 0.8
	stall 0.3
done &
within 6 submit $C1 early.json && holds "the submission got its verdict"
shows "no verdict for over 5 s, though c1 ran for three quarters of the time and heard every verifier"

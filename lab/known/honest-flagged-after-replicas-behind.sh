#!/bin/bash
# The replicas' clocks are an hour behind for a while, and are corrected. Servers whose agents ran throughout should have no incident.
# Depends on timing: the correction must fall between two checks.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/clocks.sh"
. "$lib/watched.sh"
blamed() { statement && grep -q "stopped being checked" statement.txt; }
up
for name in web db mail; do
	enrol $name 10s
	run_agent $name
done
for name in web db mail; do must confirmed $name; done
# Silence is never counted from before the enrolment.
sleep 33
must statement
blamed && holds "a check was missed before the clocks were set"
clocks -3600 l{1..3}
sleep 18
clocks 0 l{1..3}
sleep 12
within 15 blamed && shows "the signed statement says that an honest server stopped being checked"
holds "the statement has no such incident"

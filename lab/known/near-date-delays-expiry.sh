#!/bin/bash
# Every clock is three days ahead for one check, and is then corrected. Four days later, that date has come, and the verdicts that
# followed it are past their period of two days. They should have expired.
# Depends on timing: coordinators look for old verdicts only every minute or so.
. "$(dirname "$0")/lib/cluster.sh"
# day N sets the clocks of all nodes and workers so many days ahead of the machine's.
day() {
	python3 "$lib/shift.py" $(($1 * 86400)) $(pids l{1..3} c{1,2} v{1..5}) $(cat /proc/{"$(pids c1)","$(pids c2)"}/task/*/children) ||
		holds "this machine cannot set a process's clock"
}
# dated N makes a check, and succeeds if its verdict is dated so many days ahead.
dated() { check $C1 && is "(.saved_at[:19] + \"Z\" | fromdate) - now - $1 * 86400 | fabs < 3600" verdict.json; }
# expired SEQ succeeds once the log starts after that verdict.
expired() { call north "$C1/v1/audit?limit=1" >page.json && is ".verdicts[0].seq > $1" page.json; }
up
must regioncheck tenants set north --retention-days 2 >/dev/null
day 3
must dated 3
day 0
must dated 0
overdue=$(jq .seq verdict.json)
day 4
must dated 4
within 100 expired 1 || holds "no coordinator looked for old verdicts in time"
expired $overdue && holds "verdict $overdue has expired"
shows "verdict $overdue is four days old, and is kept behind one of $(jq -r '.verdicts[0].saved_at' page.json)"

package report

import (
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

// removesReplica lists the faults that take a replica out of every quorum. A slow one still counts.
var removesReplica = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Cut, scenario.Wipe, scenario.Rewind}

func (r *Report) countMissesWithMajority(record *history.Record) {
	excused := record.WithoutMajority(removesReplica...)
	for i := range record.Checks {
		if c := &record.Checks[i]; c.Kind == history.Honest && outsideFaults(c, excused) {
			r.MissedWithMajority.add(missed(c, c.Verdict()))
		}
	}
}

package report

import (
	"slices"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

// removesReplica lists the faults that take a replica out of every quorum. A slow one still counts.
var removesReplica = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Cut, scenario.Wipe, scenario.Rewind}

// withoutMajority returns the spans in which faults left no majority of the replicas.
func withoutMajority(record *history.Record) (spans []history.Fault) {
	removals := slices.DeleteFunc(slices.Clone(record.Faults), func(f history.Fault) bool {
		return !slices.Contains(record.Replicas, f.Node) || !slices.Contains(removesReplica, scenario.Action(f.Do))
	})
	var changes []float64
	for _, f := range removals {
		changes = append(changes, f.FromMs, f.ToMs)
	}
	slices.Sort(changes)
	for i := 1; i < len(changes); i++ {
		from, out := changes[i-1], map[string]bool{}
		for _, f := range removals {
			if f.FromMs <= from && from < f.ToMs {
				out[f.Node] = true
			}
		}
		if left := len(record.Replicas) - len(out); 2*left <= len(record.Replicas) {
			spans = append(spans, history.Fault{FromMs: from, ToMs: changes[i]})
		}
	}
	return spans
}

func (r *Report) countMissesWithMajority(record *history.Record) {
	excused := withoutMajority(record)
	for i := range record.Checks {
		if c := &record.Checks[i]; c.Kind == history.Honest && outsideFaults(c, excused) {
			r.MissedWithMajority.add(missed(c, c.Verdict()))
		}
	}
}

package history

// This file tests that a log's numbers have no gap but the documented one: where most replicas start together, every
// tenant's next number jumps to the ledger's time in microseconds.

import (
	"maps"
	"math"
	"slices"

	"regioncheck/lab/run/scenario"
)

// loneLeaderMs is ample time for a leader to miss its majority. Until then it takes verdicts, which may be committed later.
const loneLeaderMs = 1000

// verifyNumber requires that a log's next verdict has the next number, or one of a jump's form.
func (k *Checker) verifyNumber(v *Verdict) {
	log := k.logOf(v.Tenant)
	jumpedMs := int64(v.Seq / 1000)
	switch {
	case v.Seq == log.last+1:
	case v.Seq > log.last && v.Seq%1000 == 1 && max(log.lastSavedMs, earliestJumpMs) <= jumpedMs && jumpedMs <= v.SavedAt.UnixMilli():
		k.jumps[v.Seq] = true
	default:
		k.found.Add(AuditGap, "%s: number %d follows number %d", v.Tenant, v.Seq, log.last)
	}
	log.last = v.Seq
	log.lastSavedMs = v.SavedAt.UnixMilli()
}

// earliestJumpMs is a Unix time before that of any run.
const earliestJumpMs = 1e12

// verifyJumps requires that each jump has an outage of its own, which ended between the old numbers and the new in all logs.
func (k *Checker) verifyJumps(skewMs float64) {
	outages := k.truth.WithoutMajority(scenario.Kill, scenario.Wipe, scenario.Rewind)
	for _, to := range slices.Sorted(maps.Keys(k.jumps)) {
		oldSentMs, newReturnedMs := k.around(to)
		i := slices.IndexFunc(outages, func(o Fault) bool {
			return oldSentMs-skewMs <= max(o.ToMs, o.FromMs+loneLeaderMs) && o.ToMs <= newReturnedMs+skewMs
		})
		if i < 0 {
			k.found.Add(AuditGap, "numbers jumped to %d between %.1f and %.1f ms, which no start of most replicas explains", to, oldSentMs, newReturnedMs)
		}
		outages = outages[i+1:]
	}
}

// around returns, over all logs, the last first submission of a verdict below a number, and the first return of any other.
func (k *Checker) around(seq uint64) (sentMs, returnedMs float64) {
	sentMs, returnedMs = math.Inf(-1), math.Inf(1)
	for _, log := range k.logs {
		for _, e := range log.submitted.prune() {
			if submitted := e.mirrored(); submitted.seq < seq {
				sentMs = max(sentMs, submitted.ms)
			}
		}
		for _, returned := range log.returned.prune() {
			if returned.seq >= seq {
				returnedMs = min(returnedMs, returned.ms)
			}
		}
	}
	return sentMs, returnedMs
}

// WithoutMajority returns the spans in which faults of some kinds left no majority of the replicas, in order. No two touch.
func (r *Truth) WithoutMajority(kinds ...scenario.Action) (spans []Fault) {
	removals := slices.DeleteFunc(slices.Clone(r.Faults), func(f Fault) bool {
		return !slices.Contains(r.Replicas, f.Node) || !slices.Contains(kinds, scenario.Action(f.Do))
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
		switch last := len(spans) - 1; {
		case 2*len(out) < len(r.Replicas):
		case last >= 0 && spans[last].ToMs == from:
			spans[last].ToMs = changes[i]
		default:
			spans = append(spans, Fault{FromMs: from, ToMs: changes[i]})
		}
	}
	return spans
}

package report

import (
	"math"
	"slices"

	"regioncheck/lab/check/history"
)

// Service is normal in a window of checks if at least normalShare of the hinted, provable honest ones were confirmed,
// each within normalWaitMs over its flight time.
const (
	normalWindowMs = 500
	normalShare    = 0.9
	normalWaitMs   = 1000
	normalStepMs   = 100 // from one window to the next
)

// Waits are given for aroundMs before a fault, and for as long from settleMs after it.
const aroundMs, settleMs = 5000, 10_000

// Outage is what one fault cost. Victims that were hit together share one.
type Outage struct {
	FromMs Ms       `json:"from_ms"`
	ToMs   Ms       `json:"to_ms"`
	Do     string   `json:"do"`
	Nodes  []string `json:"nodes"`
	// Pause is the longest time with no new verdict that touches the fault or the two seconds after it.
	Pause Ms `json:"longest_pause_ms"`
	// Missed is of the honest checks that were due from just before it until two seconds after it.
	Missed Share `json:"missed"`
	// OfProvable is the confirmed share of the honest checks, due during it, that the working verifiers could confirm.
	// Hinted is that of those with a hint that the whole fleet could.
	OfProvable Share `json:"confirmed_of_provable"`
	Hinted     Share `json:"confirmed_of_hinted_provable"`
	// NormalAfter is from its healing until the start of a window of checks that got normal service.
	NormalAfter Ms `json:"normal_after_ms"`
	// Answered is the share of the honest checks, due during it or the two seconds after, that got a verdict.
	Answered Share `json:"answered"`
	// These are honest checks' waits: in the five seconds before it, from two seconds into it until it heals, and in
	// the five seconds that start ten after that, or until another fault begins in them.
	Before Spread `json:"wait_before"`
	During Spread `json:"wait_during"`
	After  Spread `json:"wait_after"`
}

// outagesOf joins the faults that hit their victims together.
func outagesOf(faults []history.Fault) (outages []Outage) {
	const togetherMs = 100
	for _, f := range faults {
		i := slices.IndexFunc(outages, func(o Outage) bool {
			return o.Do == f.Do && f.FromMs-float64(o.FromMs) < togetherMs && math.Abs(f.ToMs-float64(o.ToMs)) < togetherMs
		})
		if i < 0 {
			i = len(outages)
			outages = append(outages, Outage{FromMs: Ms(f.FromMs), ToMs: Ms(f.ToMs), Do: f.Do})
		}
		outages[i].Nodes = append(outages[i].Nodes, f.Node)
	}
	return outages
}

type outageTally struct {
	before, during, after times
	// served has, for each normalStepMs after the healing, the share that got normal service.
	served []Share
}

func (t *Tally) countOutages(record *history.Record) {
	for n := range t.outages {
		o, calmUntil := &t.report.Faults[n], endless
		for _, next := range t.report.Faults {
			if began := float64(next.FromMs) - beforeFaultMs; began > float64(o.ToMs)+settleMs {
				calmUntil = min(calmUntil, began)
			}
		}
		for i := range record.Checks {
			if c := &record.Checks[i]; c.Kind == history.Honest {
				t.outages[n].add(o, c, calmUntil)
			}
		}
	}
}

func (t *outageTally) add(o *Outage, c *history.Check, calmUntil float64) {
	from, to, verdict := float64(o.FromMs), float64(o.ToMs), c.Verdict()
	due := func(from, to float64) bool { return from <= c.StartMs && c.StartMs < to }
	hinted := c.Hint && c.Provable
	if due(from, to) && hinted {
		o.Hinted.add(isConfirmed(verdict))
	}
	if due(from, to) && c.Provable && !c.NeedsFaulty {
		o.OfProvable.add(isConfirmed(verdict))
	}
	if due(from-beforeFaultMs, to+afterFaultMs) {
		o.Missed.add(missed(c, verdict))
	}
	if due(from, to+afterFaultMs) {
		o.Answered.add(verdict != nil)
	}
	if due(to, endless) && hinted {
		grown(&t.served, int((c.StartMs-to)/normalStepMs)).add(isConfirmed(verdict) && wait(c, verdict)-c.FlightMs <= normalWaitMs)
	}
	switch {
	case due(from-beforeFaultMs-aroundMs, from-beforeFaultMs):
		t.before.add(wait(c, verdict))
	case due(from+afterFaultMs, to):
		t.during.add(wait(c, verdict))
	case due(to+settleMs, min(to+settleMs+aroundMs, calmUntil)):
		t.after.add(wait(c, verdict))
	}
}

func (t *Tally) measureOutages() {
	end := t.report.Scenario.Seconds * 1000
	for n, tally := range t.outages {
		o := &t.report.Faults[n]
		o.Pause = Ms(t.timeline.longestPause(float64(o.FromMs), min(float64(o.ToMs)+afterFaultMs, end-normalWindowMs)))
		o.NormalAfter = Ms(tally.normalAfter())
		o.Before = tally.before.spread()
		o.During = tally.during.spread()
		o.After = tally.after.spread()
	}
}

// longestPause looks at the gaps between verdicts that touch a span. It is endless if the verdicts ended within it.
func (t *timeline) longestPause(from, to float64) float64 {
	longest, last := 0.0, from
	for ms, m := range t.milliseconds {
		at := float64(ms)
		switch {
		case !m.verdict:
		case at < from:
			last = at
		case last < to:
			longest = max(longest, at-last)
			last = at
		}
	}
	if last < to {
		return endless
	}
	return longest
}

// normalAfter is endless if no normal window was seen before the load ended.
func (t *outageTally) normalAfter() float64 {
	for first := range t.served {
		var window Share
		for _, step := range t.served[first:min(first+normalWindowMs/normalStepMs, len(t.served))] {
			window.merge(step)
		}
		if window.Of > 0 && float64(window.Count) >= normalShare*float64(window.Of) {
			return float64(first * normalStepMs)
		}
	}
	return endless
}

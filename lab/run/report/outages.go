package report

import (
	"cmp"
	"slices"
	"sort"

	"regioncheck/lab/check/history"
)

// Service is normal in a window of checks if at least normalShare of the hinted, provable honest ones were confirmed,
// each within normalWaitMs over its flight time.
const (
	normalWindowMs = 500
	normalShare    = 0.9
	normalWaitMs   = 1000
)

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

func (r *Report) measureOutages(record *history.Record) {
	const togetherMs = 100
	for _, f := range record.Faults {
		i := slices.IndexFunc(r.Faults, func(o Outage) bool {
			return o.Do == f.Do && f.FromMs-float64(o.FromMs) < togetherMs && max(f.ToMs-float64(o.ToMs), float64(o.ToMs)-f.ToMs) < togetherMs
		})
		if i < 0 {
			i, r.Faults = len(r.Faults), append(r.Faults, Outage{FromMs: Ms(f.FromMs), ToMs: Ms(f.ToMs), Do: f.Do})
		}
		r.Faults[i].Nodes = append(r.Faults[i].Nodes, f.Node)
	}
	if len(r.Faults) == 0 {
		return
	}
	var verdicts []float64
	var honest []*history.Check
	for i := range record.Checks {
		c := &record.Checks[i]
		if verdict := c.Verdict(); verdict != nil {
			verdicts = append(verdicts, verdict.GotMs)
		}
		if c.Kind == history.Honest {
			honest = append(honest, c)
		}
	}
	slices.Sort(verdicts)
	slices.SortFunc(honest, func(a, b *history.Check) int { return cmp.Compare(a.StartMs, b.StartMs) })
	hinted := slices.DeleteFunc(slices.Clone(honest), func(c *history.Check) bool { return !c.Hint || !c.Provable })
	for i := range r.Faults {
		o := &r.Faults[i]
		from, to := float64(o.FromMs), float64(o.ToMs)
		o.Pause = Ms(longestPause(verdicts, from, min(to+afterFaultMs, r.Scenario.Seconds*1000-normalWindowMs)))
		for _, c := range dueBetween(hinted, from, to) {
			o.Hinted.add(isConfirmed(c.Verdict()))
		}
		for _, c := range dueBetween(honest, from, to) {
			if c.Provable && !c.NeedsFaulty {
				o.OfProvable.add(isConfirmed(c.Verdict()))
			}
		}
		for _, c := range dueBetween(honest, from-beforeFaultMs, to+afterFaultMs) {
			o.Missed.add(missed(c, c.Verdict()))
		}
		o.NormalAfter = Ms(normalAfter(hinted, to, r.Scenario.Seconds*1000))
		for _, c := range dueBetween(honest, from, to+afterFaultMs) {
			o.Answered.add(c.Verdict() != nil)
		}
		const spanMs, settleMs = 5000, 10_000
		o.Before = waitsOf(dueBetween(honest, from-beforeFaultMs-spanMs, from-beforeFaultMs))
		o.During = waitsOf(dueBetween(honest, min(from+afterFaultMs, to), to))
		end := to + settleMs + spanMs
		for _, next := range r.Faults {
			if began := float64(next.FromMs) - beforeFaultMs; began > to+settleMs {
				end = min(end, began)
			}
		}
		o.After = waitsOf(dueBetween(honest, to+settleMs, end))
	}
}

func waitsOf(checks []*history.Check) Spread {
	var waits times
	for _, c := range checks {
		waits.add(wait(c, c.Verdict()))
	}
	return waits.spread()
}

// longestPause looks at the gaps between verdicts that touch a span. It is endless if the verdicts ended within it.
func longestPause(verdicts []float64, from, to float64) float64 {
	longest, last := 0.0, from
	next := sort.SearchFloat64s(verdicts, from)
	if next > 0 {
		last = verdicts[next-1]
	}
	for ; last < to; next++ {
		if next == len(verdicts) {
			return endless
		}
		longest, last = max(longest, verdicts[next]-last), verdicts[next]
	}
	return longest
}

func dueBetween(checks []*history.Check, from, to float64) []*history.Check {
	index := func(ms float64) int {
		return sort.Search(len(checks), func(i int) bool { return checks[i].StartMs >= ms })
	}
	return checks[index(from):index(to)]
}

// normalAfter is endless if no normal window was seen before the load ended.
func normalAfter(checks []*history.Check, healed, end float64) float64 {
	const stepMs = 100
	for after := 0.0; healed+after < end; after += stepMs {
		var served Share
		for _, c := range dueBetween(checks, healed+after, healed+after+normalWindowMs) {
			verdict := c.Verdict()
			served.add(isConfirmed(verdict) && wait(c, verdict)-c.FlightMs <= normalWaitMs)
		}
		if served.Of > 0 && float64(served.Count) >= normalShare*float64(served.Of) {
			return after
		}
	}
	return endless
}

// Package modeltest holds the rules for a watched server's state to the manual: docs/cobalt.md, docs/data.md and ../README.md.
//
// The model shares nothing with package state, and remembers nothing. It answers each question from a server's whole history.
// Where the manual leaves room, as in the time that an agent gets after an edit, it allows either answer. Play makes up
// histories, and takes the model and an implementation through them side by side.
package modeltest

import "slices"

// Terms are what a server is enrolled as. Each number only names something.
type Terms struct {
	// Enrolment changes with the Site, the key and the kind of proof, and when the name returns.
	Enrolment, Site int
	// Data is 0 for a server without.
	Data, Border int
	IntervalMs   int64
	Removed      bool
	// Slots begin at OffsetMs, and at every SlotMs before and after.
	SlotMs, OffsetMs int64
}

// same reports whether a check under the one speaks for the other.
func (t Terms) same(other Terms) bool {
	return t.Enrolment == other.Enrolment && t.Data == other.Data && t.Border == other.Border && t.Removed == other.Removed
}

func (t Terms) slotStart(ms int64) int64 { return ms - (ms-t.OffsetMs)%t.SlotMs }

// A Result is what a check showed.
type Result int

// The results.
const (
	Confirmed Result = iota
	Rejected
	// Elsewhere is inconclusive, but proves the server away from its site.
	Elsewhere
	// Far has very long round trips, and Unheard no reports from healthy verifiers.
	Far
	Unheard
	// LetDown was made while verifiers were down.
	LetDown
)

// A Check is a verdict, saved at AtMs.
type Check struct {
	AtMs  int64
	Asked Terms
	Result
	// MomentMs is set for a slot. Slow says that every verifier saw several slow answers, and otherwise none saw any.
	MomentMs int64
	Slow     bool
	// FollowUp says that it came after a check that proved nothing. It can only speak against the server.
	FollowUp bool
}

// A Version is the terms from some time on.
type Version struct {
	Terms
	FromMs int64
}

// A Downtime is an outage. It lasts from FromMs to ToMs, both included.
type Downtime struct{ FromMs, ToMs int64 }

// History is all that has happened to one name. No two of its versions and checks have the same time.
type History struct {
	Versions []Version
	Checks   []Check
	// Outages are those that bear on it.
	Outages []Downtime
}

// until returns the history up to a time.
func (h History) until(ms int64) History {
	for len(h.Versions) > 1 && h.Versions[len(h.Versions)-1].FromMs > ms {
		h.Versions = h.Versions[:len(h.Versions)-1]
	}
	for len(h.Checks) > 0 && h.Checks[len(h.Checks)-1].AtMs > ms {
		h.Checks = h.Checks[:len(h.Checks)-1]
	}
	return h
}

// since returns the versions that have been in force from a time on.
func (h History) since(ms int64) []Version {
	return h.Versions[len(h.until(ms).Versions)-1:]
}

func (h History) termsAt(ms int64) Terms { return h.since(ms)[0].Terms }

func (h History) now() Version { return h.Versions[len(h.Versions)-1] }

// intervals returns the shortest and the longest since a time.
func (h History) intervals(sinceMs int64) (shortestMs, longestMs int64) {
	shortestMs = h.now().IntervalMs
	for _, v := range h.since(sinceMs) {
		shortestMs = min(shortestMs, v.IntervalMs)
		longestMs = max(longestMs, v.IntervalMs)
	}
	return shortestMs, longestMs
}

// inForce reports whether a check was saved under the terms that it was asked under, and is no follow-up.
func (h History) inForce(c Check) bool { return !c.FollowUp && c.Asked.same(h.termsAt(c.AtMs)) }

func (h History) confirms(c Check) bool { return c.Result == Confirmed && h.inForce(c) }

// last returns the latest check of some sort.
func (h History) last(sort func(Check) bool) (Check, bool) {
	for _, c := range slices.Backward(h.Checks) {
		if sort(c) {
			return c, true
		}
	}
	return Check{}, false
}

// after returns the checks that came after a time.
func (h History) after(ms int64) []Check { return h.Checks[len(h.until(ms).Checks):] }

// troubled reports whether an outage touched a period.
func (h History) troubled(fromMs, toMs int64) bool {
	return slices.ContainsFunc(h.Outages, func(e Downtime) bool { return e.FromMs <= toMs && fromMs <= e.ToMs })
}

// working returns how much of a period the server was enrolled, and the service worked for it.
func (h History) working(fromMs, toMs int64) (ms int64) {
	edges := []int64{fromMs, toMs}
	for _, e := range h.Outages {
		edges = append(edges, e.FromMs, e.ToMs)
	}
	for _, v := range h.Versions {
		edges = append(edges, v.FromMs)
	}
	edges = slices.DeleteFunc(edges, func(edge int64) bool { return edge < fromMs || edge > toMs })
	slices.Sort(edges)
	for i := 1; i < len(edges); i++ {
		from, to := edges[i-1], edges[i]
		down := slices.ContainsFunc(h.Outages, func(e Downtime) bool { return e.FromMs <= from && to <= e.ToMs })
		if !down && !h.termsAt(from).Removed {
			ms += to - from
		}
	}
	return ms
}

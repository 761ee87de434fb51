package modeltest

import (
	"slices"

	"regioncheck/internal/worker/watch/excuse"
)

// The manual's numbers.
const (
	learnsMs       = 60_000
	firstAskMs     = 30_000
	checkLifeMs    = 30_000
	longestPauseMs = 270_000
	slowPoints     = 3
	flagPoints     = 54
)

// An answer says whether a row of the manual's table applies.
type answer int

const (
	no answer = iota
	maybe
	yes
)

func answerOf(must, may bool) answer {
	switch {
	case must:
		return yes
	case may:
		return maybe
	}
	return no
}

// A Row is one of the manual's table, or several that the model does not tell apart.
type Row string

// The rows. TwoPlaces goes with any state.
const (
	Outside    Row = "outside"
	NotAtSite  Row = "not_at_site"
	TwoPlaces  Row = "two_places"
	Silent     Row = "silent"
	SlowData   Row = "slow_answers"
	BeforeEdit Row = "flagged_before_edit"
	Assured    Row = "confirmed"
	Suspect    Row = "suspect"
	Outage     Row = "service_outage"
	Unproven   Row = "unproven"
)

func (r Row) flagged() bool { return r != Assured && r != Outage && r != Unproven }

// Allowed returns the rows that an enrolled server may be in at a time. The first that applies gives the state. The service's
// outages are known up to knownMs.
func (h History) Allowed(nowMs, knownMs int64) (rows []Row) {
	h = h.until(nowMs)
	for _, each := range []struct {
		Row
		answer
	}{
		{Outside, h.outside()},
		{NotAtSite, h.notAtSite()},
		{TwoPlaces, answerOf(false, h.showed(0, Rejected, Elsewhere))},
		{Silent, h.silent(nowMs, knownMs)},
		{SlowData, h.slowData()},
		{BeforeEdit, h.beforeEdit()},
		{Assured, answerOf(h.confirmed(nowMs), false)},
		{Suspect, h.suspect(knownMs)},
		{Outage, h.outage(nowMs, knownMs)},
		{Unproven, yes},
	} {
		if each.answer != no {
			rows = append(rows, each.Row)
		}
		if each.answer == yes {
			break
		}
	}
	return rows
}

// showed reports whether a check after some time had one of these results.
func (h History) showed(afterMs int64, results ...Result) bool {
	return slices.ContainsFunc(h.after(afterMs), func(c Check) bool { return slices.Contains(results, c.Result) })
}

// confirmed leaves no room. A confirmation lasts two of the shortest interval since, and ends with its terms.
func (h History) confirmed(nowMs int64) bool {
	c, found := h.last(h.confirms)
	shortestMs, _ := h.intervals(c.AtMs)
	return found && nowMs-c.AtMs <= 2*shortestMs && !h.showed(c.AtMs, Rejected, Elsewhere) &&
		!slices.ContainsFunc(h.since(c.AtMs), func(v Version) bool { return !v.same(c.Asked) })
}

// stands says whether what a check proved has yet to lapse. It ages at each later check, by two intervals at most, and lasts ten.
func (h History) stands(proof Check) answer {
	shortestMs, longestMs := h.intervals(proof.AtMs)
	var leastMs, mostMs int64
	previousMs := proof.AtMs
	for _, c := range h.after(proof.AtMs) {
		mostMs += min(c.AtMs-previousMs, 2*longestMs)
		if h.inForce(c) && c.Result != LetDown {
			leastMs += min(h.working(previousMs, c.AtMs), 2*shortestMs)
		}
		previousMs = c.AtMs
	}
	return answerOf(mostMs < 10*shortestMs, leastMs <= 10*longestMs)
}

// outside holds from a REJECTED until the server is confirmed. If that was under another border, it holds again if its own
// returns before it has lapsed.
func (h History) outside() (most answer) {
	for _, proof := range h.Checks {
		if proof.Result != Rejected {
			continue
		}
		var here, elsewhere bool
		for _, c := range h.after(proof.AtMs) {
			here = here || h.confirms(c) && c.Asked.Border == proof.Asked.Border
			elsewhere = elsewhere || h.confirms(c)
		}
		last, _ := h.last(h.confirms)
		since := h.since(last.AtMs)
		returned := slices.IndexFunc(since, func(v Version) bool { return v.Border == proof.Asked.Border })
		stands := yes
		switch {
		case here, elsewhere && returned < 0:
			continue
		case elsewhere:
			stands = h.until(max(last.AtMs, since[returned].FromMs)).stands(proof)
		}
		// It can lapse while another border is in force.
		replaced := func(v Version) bool { return v.Border != proof.Asked.Border }
		if slices.ContainsFunc(h.since(proof.AtMs), replaced) && h.stands(proof) != yes {
			stands = min(maybe, stands)
		}
		// Only the latest REJECTED is sure to be kept, and one under a border that was not in force may not have been outside.
		if h.showed(proof.AtMs, Rejected) || elsewhere && h.now().Border != proof.Asked.Border {
			stands = min(maybe, stands)
		}
		most = max(most, stands)
	}
	return most
}

// notAtSite may turn into flagged_before_edit at a new enrolment.
func (h History) notAtSite() (most answer) {
	confirmation, _ := h.last(h.confirms)
	for _, proof := range h.after(confirmation.AtMs) {
		edited := slices.ContainsFunc(h.since(proof.AtMs), func(v Version) bool { return v.Enrolment != proof.Asked.Enrolment })
		switch {
		case proof.Result != Elsewhere && proof.Result != Rejected:
		case edited || h.showed(proof.AtMs, Elsewhere, Rejected):
			most = max(most, min(maybe, h.stands(proof)))
		default:
			most = max(most, h.stands(proof))
		}
	}
	return most
}

func (h History) silent(nowMs, knownMs int64) answer {
	enrolledMs := h.Versions[0].FromMs
	sure, _ := h.last(h.inForce)
	earliestMs := max(sure.AtMs, enrolledMs)
	shortestMs, _ := h.intervals(earliestMs)
	if h.working(earliestMs, nowMs) <= 2*shortestMs || sure.AtMs == 0 && nowMs-enrolledMs <= firstAskMs+shortestMs {
		return no
	}

	latest, _ := h.last(func(Check) bool { return true })
	heardMs, intervalMs := max(latest.AtMs, enrolledMs), h.now().IntervalMs
	_, longestMs := h.intervals(heardMs - checkLifeMs)
	edited := len(h.since(heardMs-checkLifeMs)) > 1 || latest.AtMs == 0
	dueMs := intervalMs
	if h.now().Data != 0 {
		dueMs = 2 * h.now().SlotMs
	}
	overdue := func(ms int64) bool { return h.working(heardMs, ms) > dueMs+intervalMs }
	pauseMs := min(intervalMs*4/5, longestPauseMs)
	if edited {
		overdue = func(ms int64) bool {
			afterLastEdit := h.working(max(heardMs, h.now().FromMs), ms) > learnsMs+2*intervalMs
			whateverTheEdits := h.working(heardMs, ms) > 4*learnsMs+4*longestMs
			return afterLastEdit || whateverTheEdits
		}
		pauseMs = longestPauseMs
	}
	// After an outage the agent may be pausing.
	if h.troubled(heardMs, nowMs) {
		return answerOf(overdue(knownMs-pauseMs-1) && !h.troubled(knownMs-pauseMs-1, nowMs), true)
	}
	return answerOf(overdue(knownMs), true)
}

// Sampling is what a server's slots add up to.
type Sampling struct{ Counted, Slow, Missed int }

// A score is the manual's table of points, applied to one slot after another.
type score struct {
	Sampling
	// ordinary is what the points would be without the slots that are excused.
	points, ordinary int
	flagged          bool
}

func (s *score) add(points int, excused bool) {
	if excused && points < 0 && s.points == s.ordinary {
		return
	}
	s.points = min(max(s.points+points, 0), flagPoints)
	if !excused {
		s.ordinary = min(max(s.ordinary+points, 0), flagPoints)
		s.Counted++
	}
	s.flagged = s.points == flagPoints || s.flagged && s.points > 0
}

// excused reports whether the slot that began at a time is, if the service had to work in it until another.
func (h History) excused(startMs, untilMs int64) bool {
	return slices.ContainsFunc(h.Excuses, func(e excuse.Excuse) bool { return e.Kind == excuse.Down && e.FromMs <= untilMs && startMs <= e.ToMs })
}

// score is known for a server whose slots and data have never changed. A missed slot is scored at the next verdict.
func (h History) score() (s score, known bool) {
	first := h.Versions[0].Terms
	for _, v := range h.Versions {
		if v.Border = first.Border; v.Terms != first || v.Data == 0 {
			return s, false
		}
	}
	witnessed, nextMs := false, int64(0)
	for _, c := range h.Checks {
		startMs := first.slotStart(c.MomentMs)
		for ; witnessed && nextMs < startMs; nextMs += first.SlotMs {
			if !h.excused(nextMs, nextMs+first.SlotMs-1) {
				s.add(slowPoints, false)
				s.Missed++
			}
		}
		nextMs = startMs + first.SlotMs
		witnessed = witnessed || h.confirms(c)
		excused := h.excused(startMs, c.MomentMs)
		switch {
		case c.Result == LetDown, c.Result != Confirmed && (!witnessed || excused):
		case c.Slow && !excused:
			s.add(slowPoints, false)
			s.Slow++
		case c.Slow:
			s.add(slowPoints, true)
		default:
			s.add(-1, excused)
		}
	}
	return s, true
}

func (h History) slowData() answer {
	if s, known := h.score(); known {
		return answerOf(s.flagged, false)
	}
	return answerOf(false, h.now().Data != 0)
}

// beforeEdit takes an edit since the last confirmation.
func (h History) beforeEdit() answer {
	c, _ := h.last(h.confirms)
	versions := h.since(c.AtMs)
	edited := slices.ContainsFunc(versions, func(v Version) bool { return v.Enrolment != versions[0].Enrolment })
	late := slices.ContainsFunc(h.after(c.AtMs), func(c Check) bool { return !h.inForce(c) })
	return answerOf(false, edited || late)
}

// suspect takes three bad rounds in a row. Checks in and just after an outage are ignored.
func (h History) suspect(knownMs int64) answer {
	confirmation, confirmed := h.last(h.confirms)
	bad := slices.DeleteFunc(slices.Clone(h.after(confirmation.AtMs)), func(c Check) bool {
		return c.Result == LetDown || h.troubled(c.AtMs, c.AtMs)
	})
	if len(bad) < 3 {
		return no
	}
	terms := h.now()
	fromMs, rounds := h.Checks[len(h.Checks)-1].AtMs, 0
	for _, c := range slices.Backward(h.Checks) {
		if c.Result != Far && c.Result != Unheard || !h.inForce(c) || c.AtMs < terms.FromMs || h.troubled(c.AtMs-2*terms.IntervalMs, c.AtMs) {
			break
		}
		if fromMs-c.AtMs >= int64(rounds)*terms.IntervalMs {
			rounds++
		}
	}
	_, longestMs := h.intervals(confirmation.AtMs)
	return answerOf(rounds > 3 && (!confirmed || h.working(confirmation.AtMs, knownMs) > 2*longestMs), true)
}

// outage is never the cause while the service is known to have worked since the last check.
func (h History) outage(nowMs, knownMs int64) answer {
	undecided := knownMs < nowMs && h.silent(nowMs, nowMs) != no && h.silent(knownMs, knownMs) != yes
	latest, _ := h.last(func(c Check) bool { return h.inForce(c) && c.Result != LetDown })
	_, longestMs := h.intervals(0)
	return answerOf(h.troubled(nowMs-1, nowMs-1) && h.troubled(nowMs, nowMs), undecided || h.showed(latest.AtMs, LetDown) || h.troubled(latest.AtMs-2*longestMs, nowMs))
}

package modeltest

import "slices"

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

func (h History) confirmed(nowMs int64) bool {
	return h.confirmedBy(h.confirms, nowMs, Rejected, Elsewhere)
}

// confirmedBy leaves no room. A confirmation lasts two of the shortest interval since, and ends with its terms or with some results.
func (h History) confirmedBy(confirms func(Check) bool, nowMs int64, endedBy ...Result) bool {
	c, found := h.last(confirms)
	shortestMs, _ := h.intervals(c.AtMs)
	return found && nowMs-c.AtMs <= 2*shortestMs && !h.showed(c.AtMs, endedBy...) &&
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

// outside holds from a REJECTED until the server is confirmed. Every border of the model leaves out the place of a REJECTED.
func (h History) outside() answer {
	confirmation, _ := h.last(h.confirms)
	return answerOf(h.showed(confirmation.AtMs, Rejected), false)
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
type Sampling struct{ Slots, Clean, Slow int }

// sampling is known for a server that has never been edited. It counts each slot that began from the enrolment until a time.
func (h History) sampling(nowMs int64) (s Sampling, known bool) {
	first := h.Versions[0]
	if !h.sameSlots() {
		return s, false
	}
	counts := func(startMs int64) bool { return startMs >= first.FromMs && startMs < nowMs }
	for startMs := first.slotStart(first.FromMs); startMs < nowMs; startMs += first.SlotMs {
		if counts(startMs) {
			s.Slots++
		}
	}
	for _, c := range h.Checks {
		switch {
		case !counts(first.slotStart(c.MomentMs)) || !h.inForce(c) || h.overtaken(c):
		case h.clean(c):
			s.Clean++
		default:
			s.Slow++
		}
	}
	return s, true
}

// clean reports whether a check earns confirmed time. With data, no edit may have come since its slot began.
func (h History) clean(c Check) bool {
	if c.MomentMs == 0 || !h.confirms(c) {
		return h.confirms(c)
	}
	versions := h.until(c.AtMs).Versions
	last := len(versions) - 1
	for last > 0 && versions[last].Border != versions[last-1].Border {
		last--
	}
	startMs := versions[last].slotStart(c.MomentMs)
	return !c.Slow && startMs >= versions[last].FromMs && h.until(c.AtMs-1).witnessed(c.Asked.Site, startMs)
}

// witnessed reports whether a slot was confirmed at a site before a time, and the server has been neither confirmed nor removed
// at another since.
func (h History) witnessed(site int, beforeMs int64) bool {
	named, found := h.last(func(c Check) bool {
		return c.MomentMs != 0 && c.AtMs < beforeMs && h.termsAt(c.AtMs).Site == site && h.confirms(c)
	})
	return found && !slices.ContainsFunc(h.after(named.AtMs), func(c Check) bool { return c.Asked.Site != site && h.confirms(c) }) &&
		!slices.ContainsFunc(h.since(named.AtMs), func(v Version) bool { return v.Removed && v.Site != site })
}

// overtaken reports whether a check's slot had begun when an earlier one was the first to be confirmed. The slots never change.
func (h History) overtaken(c Check) bool {
	first := slices.IndexFunc(h.Checks, h.confirms)
	return first >= 0 && h.Checks[first].AtMs < c.AtMs && h.now().slotStart(c.MomentMs) <= h.Checks[first].AtMs
}

// sameSlots reports whether it has data, and nothing but its border has ever changed.
func (h History) sameSlots() bool {
	first := h.Versions[0].Terms
	return first.Data != 0 && !slices.ContainsFunc(h.Versions, func(v Version) bool {
		v.Border = first.Border
		return v.Terms != first
	})
}

// slowData is known for a server with the same slots and border throughout. A missed slot is scored at the next verdict.
func (h History) slowData() answer {
	if !h.sameSlots() || len(h.Versions) > 1 {
		return answerOf(false, h.now().Data != 0)
	}
	terms, points, flagged := h.now(), 0, false
	add := func(more int) {
		points = min(max(points+more, 0), flagPoints)
		flagged = points == flagPoints || flagged && points > 0
	}
	witnessed, nextMs := false, int64(0)
	for _, c := range h.Checks {
		if c.FollowUp {
			continue
		}
		startMs := terms.slotStart(c.MomentMs)
		for ; witnessed && nextMs < startMs; nextMs += terms.SlotMs {
			if !h.troubled(nextMs, nextMs+terms.SlotMs-1) {
				add(slowPoints)
			}
		}
		nextMs = max(nextMs, startMs+terms.SlotMs)
		if !witnessed && h.confirms(c) {
			witnessed, nextMs = true, terms.slotStart(c.AtMs)+terms.SlotMs
		}
		switch {
		case c.Result == LetDown, !witnessed, h.overtaken(c), h.troubled(startMs, c.MomentMs):
		case c.Slow:
			add(slowPoints)
		default:
			add(-1)
		}
	}
	return answerOf(flagged, false)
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

package state

import (
	"time"

	"regioncheck/api"
)

// What the rules allow an agent. A test holds them to the agent's own constants.
const (
	lifeMs = int64(api.ChallengeLife / time.Millisecond)
	// LearnsMs is how soon a running agent knows of another interval.
	LearnsMs = 60_000
	// ReturnsMs is how soon it tries again after a failure, at the longest intervals.
	ReturnsMs = 240_000 + lifeMs
	// FirstAskMs is how soon one that was refused before its server was enrolled tries again.
	FirstAskMs = 30_000
	// mostReprieves is how many a server can have between two checks.
	mostReprieves = 3
	// mostLate is how many checks in a row that an edit overtook are no silence.
	mostLate = 4
	// slotsLostMs is how long an edit can keep a server with data from a challenge, at the shortest intervals.
	slotsLostMs = 10_000
)

// Pace says when a server's silence becomes a flag. That is two intervals after it was heard from, in time in which the
// service worked, but never before an honest agent must have had a check.
//
// Invariants: no edit ends a silence, and edits put one off by a bounded time unless they leave a longer interval in force.
type Pace struct {
	// CheckedMs is when it last had a check, or 0. HeardMs is when its silence began: then, or at its enrolment, and later
	// by any time for which it was removed.
	CheckedMs int64 `json:"checked_ms,omitzero"`
	HeardMs   int64 `json:"heard_ms"`
	// Fresh says that it has had no check under its terms and border, or none that still counted when its interval was made longer.
	Fresh bool `json:"fresh,omitzero"`
	// Under is the border of that check, unless it was CONFIRMED or is from before cluster version 5.
	Under BorderMark `json:"under,omitzero"`
	// Late counts the checks since CheckedMs that an edit overtook.
	Late int `json:"late,omitzero"`
	// IntervalMs is the one in which its next check is due. It is its terms', unless it was silent when they changed.
	IntervalMs int64 `json:"interval_ms"`
	// WakesMs is when its agent must have learnt of a shorter interval or a return. It then has one interval for its check.
	WakesMs int64 `json:"wakes_ms,omitzero"`
	// Reprieves counts the edits that have put WakesMs off, and could do so again and again: returns from a removal, and
	// shorter intervals once one has been made longer again. That was last at LengthenedMs.
	Reprieves    int   `json:"reprieves,omitzero"`
	LengthenedMs int64 `json:"lengthened_ms,omitzero"`
	// GraceMs is when it must have had a check, after an enrolment, an edit that can have cost it one, or a slot that is long for its interval.
	GraceMs int64 `json:"grace_ms,omitzero"`
	// AsleepMs is when an agent that does not poll will ask again, at the latest. Only a check moves it.
	AsleepMs int64 `json:"asleep_ms,omitzero"`
}

func newPace(intervalMs, nowMs int64) Pace {
	return Pace{HeardMs: nowMs, Fresh: true, IntervalMs: intervalMs, GraceMs: nowMs + FirstAskMs + intervalMs}
}

// hear takes in a check, at which the agent was told its interval.
func (p *Pace) hear(terms *Terms, nowMs int64) {
	*p = Pace{CheckedMs: nowMs, HeardMs: max(nowMs, p.HeardMs), IntervalMs: terms.IntervalMs}
	p.sleep(terms, nowMs)
	// Its next challenge comes within two slots. At the shortest intervals that is over one, and it still gets one more to find
	// a coordinator that works.
	if dueMs := 2 * api.SlotLength(terms.interval()).Milliseconds(); terms.Data != "" && dueMs > terms.IntervalMs {
		p.GraceMs = nowMs + dueMs + terms.IntervalMs
	}
	if terms.justShortened(nowMs) {
		p.WakesMs = min(nowMs+terms.OldIntervalMs, p.learnsOf(terms.ShortenedMs))
	}
}

// justShortened reports whether a check that ends now may have been asked for under the old interval.
func (t *Terms) justShortened(nowMs int64) bool { return nowMs <= t.ShortenedMs+lifeMs }

// sleep takes in that the agent has begun to wait for its next check.
func (p *Pace) sleep(terms *Terms, nowMs int64) {
	switch {
	case !terms.Unpolled:
	case terms.justShortened(nowMs):
		p.AsleepMs = nowMs + max(terms.IntervalMs, terms.OldIntervalMs)
	default:
		p.AsleepMs = nowMs + terms.IntervalMs
	}
}

// learnsOf returns when a running agent must know of an interval that was set at some time.
func (p *Pace) learnsOf(editedMs int64) int64 { return max(editedMs+LearnsMs, p.AsleepMs) }

// overhear takes in a check whose terms had ended.
func (p *Pace) overhear(terms *Terms, nowMs int64) {
	p.sleep(terms, nowMs)
	p.HeardMs = max(p.HeardMs, nowMs)
	p.Reprieves = 0
}

// comeBack takes in the end of a removal. That time is a gap in statements and no silence, so the server has as much working
// time left as it had. Its agent may have just been refused, and is pausing.
func (p *Pace) comeBack(removedMs, nowMs int64, down downtime) {
	if removedMs == nowMs || p.silent(removedMs, down) {
		return
	}
	p.HeardMs = max(p.HeardMs, nowMs-down.working(p.HeardMs, removedMs))
	p.reprieve(nowMs + LearnsMs)
}

// reprieve puts WakesMs off, if that gives the server more time and it has not had too much so.
func (p *Pace) reprieve(wakesMs int64) {
	if wakesMs-p.IntervalMs > p.waitedMs() && p.Reprieves < mostReprieves {
		p.Reprieves++
		p.WakesMs = wakesMs
	}
}

// expect takes in another interval. A shorter one gives the agent time to learn of it, but never more than it had.
func (p *Pace) expect(intervalMs, nowMs int64, down downtime) {
	wasMs := p.IntervalMs
	if intervalMs == wasMs || p.silent(nowMs, down) {
		return
	}
	hadMs := down.after(p.waitedMs(), Patience*wasMs)
	p.IntervalMs = intervalMs
	switch wakesMs := min(hadMs-intervalMs, p.learnsOf(nowMs)); {
	case intervalMs > wasMs && p.WakesMs != 0:
		p.LengthenedMs = nowMs
	case intervalMs > wasMs, p.LengthenedMs == nowMs: // No agent has been told of an interval that lasted no time.
	case p.LengthenedMs == 0:
		p.WakesMs = max(p.WakesMs, wakesMs)
	default:
		p.reprieve(wakesMs)
	}
}

// interrupt takes in an edit that can cost a server with data its slot. Edits in a row put its silence off by under a minute.
func (p *Pace) interrupt(nowMs int64, down downtime) {
	if nowMs <= p.HeardMs+lifeMs && !p.silent(nowMs, down) {
		p.GraceMs = max(p.GraceMs, nowMs+slotsLostMs)
	}
}

// waitedMs is when the two intervals begin that the server is given.
func (p *Pace) waitedMs() int64 {
	return max(p.HeardMs, p.WakesMs-p.IntervalMs, p.GraceMs-Patience*p.IntervalMs)
}

// silentAfterMs is the last time at which the server is not silent, if it has no more verdicts.
//
// An agent pauses after each failure, so its tries can all fall into outages that come in a row. Once its check is due, the
// service must therefore also have worked for longer than such a pause without a break, or for very many in all.
func (p *Pace) silentAfterMs(down downtime) int64 {
	fromMs := p.waitedMs()
	patientMs := down.after(fromMs, Patience*p.IntervalMs)
	pauseMs := min(p.IntervalMs*4/5, ReturnsMs)
	if p.WakesMs != 0 && down.between(p.HeardMs, patientMs) > 0 { // It may pause as its former interval had it.
		pauseMs = ReturnsMs
	}
	latestMs := down.after(fromMs, ProofLasts*max(p.IntervalMs, pauseMs))
	return max(patientMs, down.unbroken(fromMs+p.IntervalMs, pauseMs, latestMs))
}

func (p *Pace) silent(nowMs int64, down downtime) bool {
	return nowMs > p.waitedMs()+Patience*p.IntervalMs && nowMs > p.silentAfterMs(down)
}

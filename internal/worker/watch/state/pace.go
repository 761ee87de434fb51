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
	// mostLengthenings is how often between two checks an interval can be lengthened, and then shortened with time to learn of it.
	mostLengthenings = 2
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
	// Fresh says that it has had no check under its terms.
	Fresh bool `json:"fresh,omitzero"`
	// Late counts the checks since CheckedMs that an edit overtook.
	Late int `json:"late,omitzero"`
	// IntervalMs is the one in which its next check is due. It is its terms', unless it was silent when they changed.
	IntervalMs int64 `json:"interval_ms"`
	// WakesMs is when its agent must have learnt of a shorter interval. It then has one of them for its check.
	WakesMs int64 `json:"wakes_ms,omitzero"`
	// Lengthenings counts those since WakesMs was set, of which the last was at LengthenedMs.
	Lengthenings int   `json:"lengthenings,omitzero"`
	LengthenedMs int64 `json:"lengthened_ms,omitzero"`
	// GraceMs is when it must have had a check, after an enrolment or an edit that can have cost it one.
	GraceMs int64 `json:"grace_ms,omitzero"`
}

func newPace(intervalMs, nowMs int64) Pace {
	return Pace{HeardMs: nowMs, Fresh: true, IntervalMs: intervalMs, GraceMs: nowMs + FirstAskMs + intervalMs}
}

// hear takes in a check, at which the agent was told its interval.
func (p *Pace) hear(terms *Terms, nowMs int64) {
	*p = Pace{CheckedMs: nowMs, HeardMs: max(nowMs, p.HeardMs), IntervalMs: terms.IntervalMs}
	if nowMs <= terms.ShortenedMs+lifeMs { // It may have asked before the edit.
		p.WakesMs = min(nowMs+terms.OldIntervalMs, terms.ShortenedMs+LearnsMs)
	}
}

// skip takes in a time for which the server was removed.
func (p *Pace) skip(awayMs int64) {
	for _, ms := range []*int64{&p.HeardMs, &p.WakesMs, &p.GraceMs} {
		if *ms != 0 {
			*ms += awayMs
		}
	}
}

// expect takes in another interval. If the server has returned from a removal, its agent may have just been refused.
func (p *Pace) expect(intervalMs int64, returned bool, nowMs int64, down downtime) {
	wasMs := p.IntervalMs
	if intervalMs == wasMs || p.silent(nowMs, down) {
		return
	}
	p.IntervalMs = intervalMs
	if intervalMs > wasMs {
		if p.WakesMs != 0 {
			p.Lengthenings++
			p.LengthenedMs = nowMs
		}
		return
	}
	// No agent has been told of an interval that lasted no time.
	if p.Lengthenings > mostLengthenings || p.LengthenedMs == nowMs {
		return
	}
	dueMs := down.after(p.HeardMs, wasMs)
	if returned && p.WakesMs == 0 {
		dueMs = nowMs + wasMs
	}
	p.WakesMs = max(p.WakesMs, min(dueMs, nowMs+LearnsMs))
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

package coordinator

// A report counts only if its verifier has answered a call that was made after the submission arrived. The record is judged
// while the calls are out, and judged again if they void a report. Nothing is saved before it is settled.

import (
	"slices"
	"sync"

	"regioncheck/api"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/record"
)

// A roll passes the news of a roll call to the one goroutine that has its submission. Later news replaces earlier.
type roll struct {
	mu   sync.Mutex
	news *roster.Attendance
	wake func() // set while nobody has the submission

	// compared says that the other coordinators have been asked about its verifiers that are down.
	compared bool
}

func (r *roll) post(news roster.Attendance) {
	r.mu.Lock()
	wake := r.wake
	r.news, r.wake = &news, nil
	r.mu.Unlock()
	if wake != nil {
		wake()
	}
}

// take returns the news. If there is none, the caller must let go of the submission, and wake is called when there is.
func (r *roll) take(wake func()) *roster.Attendance {
	r.mu.Lock()
	defer r.mu.Unlock()
	news := r.news
	r.news = nil
	if news == nil {
		r.wake = wake
	}
	return news
}

func mayCount(w *record.Measurement) bool { return w.Report != nil && w.Health == "" }

// withheld reports whether the lack of a pick's report would count against a watched server.
func (g *gathered) withheld(i int) bool {
	terms, w := &g.Record.Challenge, &g.Record.Measurements[i]
	return w.Report == nil && w.Health == "" && !terms.IsSpare(i) && isServer(terms.Context)
}

// resting reports whether a pick beats so seldom that it may have been frozen throughout the check.
func (g *gathered) resting(i int) bool {
	status, _ := g.listings[i].member.Status()
	return status.Resting
}

func reportedButDown(w record.Measurement) bool {
	return w.Report != nil && w.Health == api.DiscardDown
}

// rollOf names each verifier whose report may count, and each resting one whose missing report would.
// One that has stalled since it was picked may have done so before the exchange, so it is asked.
// A server's check is left out of that, since a slot's challenge can have several passes.
func rollOf(p *pending) roster.Roll {
	rec := p.Record
	callees := make([]roster.Callee, 0, len(rec.Measurements))
	for i, pick := range rec.Challenge.Picks {
		w := &rec.Measurements[i]
		ask := w.Report != nil && w.Health == api.DiscardPaused && rec.Format() >= record.CurrentFormat && !isServer(rec.Challenge.Context)
		if ask {
			w.Health = ""
		}
		if mayCount(w) || p.withheld(i) && p.resting(i) {
			callees = append(callees, roster.Callee{Name: pick.Verifier, Verifier: p.listings[i].member, AskBegan: ask})
		}
	}
	return roster.Roll{Challenge: rec.Challenge.ID, Callees: callees, Tell: p.roll.post}
}

// settle takes in the news of a judged submission's roll call, and reports whether its record may be saved. If it must wait
// for more news, wake is called once there is some, and must not block.
func (c *Coordinator) settle(p *pending, wake func()) (settled bool, err error) {
	for !settled && err == nil {
		news := p.roll.take(wake)
		if news == nil {
			return false, nil
		}
		if bug := web.Contain(func() { settled, err = c.takeNews(p, news) }); bug != nil {
			err = bug
		}
	}
	return settled, err
}

// takeNews reports whether the news settles p.
func (c *Coordinator) takeNews(p *pending, news *roster.Attendance) (bool, error) {
	anyDown := len(news.Silent) > 0 || slices.ContainsFunc(p.Record.Measurements, reportedButDown)
	switch {
	case news.Err != nil:
		return false, web.Unavailable(news.Err.Error())
	case len(news.Late) > 0:
		return !anyDown && c.doWithoutLate(p, news), nil
	case anyDown && !p.roll.compared:
		p.roll.compared = true
		go func() {
			c.awaitComparison(p.Record)
			p.roll.post(*news)
		}()
		return false, nil
	}
	voided, err := c.applyRoll(p, news)
	if voided && err == nil {
		err = c.judge(p)
	}
	if err == nil && p.restsOnDisputedLoss() {
		err = web.Unavailable("this coordinator is still finding out whether a verifier's clock has lost time, or its own has gained")
	}
	if err == nil && anyDown {
		err = c.detour(p.Record)
	}
	return true, err
}

// restsOnDisputedLoss reports whether a judged check may be inconclusive only because this coordinator's clock is fast.
func (g *gathered) restsOnDisputedLoss() bool {
	if g.Record.Judgement.Outcome != api.Inconclusive {
		return false
	}
	for i, pick := range g.Record.Challenge.Picks {
		if g.Record.Measurements[i].Health == api.DiscardClockJumped && g.listings[i].member.LossInDispute(pick.Clock) {
			return true
		}
	}
	return false
}

// doWithoutLate leaves out the late verifiers' reports, if p is CONFIRMED both with and without them. It reports whether it has.
// A watched server's check always waits, since single reports of a CONFIRMED verdict can be evidence against the server.
func (c *Coordinator) doWithoutLate(p *pending, news *roster.Attendance) bool {
	if p.Record.Judgement.Outcome != api.Confirmed || p.Record.Format() < record.CurrentFormat || isServer(p.Record.Challenge.Context) {
		return false
	}
	trial := &pending{gathered: p.gathered}
	trial.Record = new(*p.Record)
	trial.Record.Measurements = slices.Clone(p.Record.Measurements)
	if _, err := c.applyRoll(trial, news); err != nil || c.judge(trial) != nil {
		return false
	}
	with, without := new(p.Record.Finding()), new(trial.Record.Finding())
	if !differOnlyInFigures(with, without) {
		return false
	}
	p.Record.Measurements = trial.Record.Measurements
	p.Record.Judgement = trial.Record.Judgement
	p.proposed = trial.proposed
	return true
}

// differOnlyInFigures also compares the doubts that a gate would find, since a verdict has its own only if the ask had near_km.
func differOnlyInFigures(a, b *api.Finding) bool {
	return a.Outcome == b.Outcome && a.Anchored == b.Anchored && a.Decision == b.Decision && a.Doubt == b.Doubt &&
		(a.Zones == nil || a.Zones.Status == b.Zones.Status) &&
		slices.Equal(a.Addresses, b.Addresses) &&
		decision.SameDoubts(a, b)
}

// applyRoll voids the reports that the roll call has shown anything against, and reports whether there were any.
func (c *Coordinator) applyRoll(p *pending, news *roster.Attendance) (voided bool, err error) {
	rec := p.Record
	wasReady, unheard := c.Roster.Ready(), slices.ContainsFunc(rec.Measurements, reportedButDown)
	for i, pick := range rec.Challenge.Picks {
		w := &rec.Measurements[i]
		if !mayCount(w) && !p.withheld(i) {
			continue
		}
		w.Health = p.listings[i].member.FaultOfExchange(pick.Run, pick.Clock, news.Began(pick.Verifier))
		switch {
		case w.Health != "":
		case slices.Contains(news.Silent, pick.Verifier):
			w.Health = api.DiscardDown
		case slices.Contains(news.Late, pick.Verifier):
			w.Health = api.DiscardLate
		}
		voided = voided || w.Health != ""
		unheard = unheard || w.Health == api.DiscardDown
	}
	if mostLostTime(rec.Measurements) {
		return voided, web.Unavailable(roster.ErrClocks.Error())
	}
	if unheard {
		err = c.mayBlame(rec, wasReady)
	}
	return voided, err
}

// mostLostTime reports whether most picks' clocks have lost on this coordinator's, which may then be the one at fault.
func mostLostTime(picks []record.Measurement) bool {
	lost := 0
	for i := range picks {
		if picks[i].Health == api.DiscardClockJumped {
			lost++
		}
	}
	return 2*lost > len(picks)
}

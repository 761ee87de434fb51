package reach

// A cut of UDP that is shorter than two tests still spoils a slot, which gets no second challenge. The missing reports are no
// evidence of it, since a host can withhold them. So a verifier is pinged several times a second while it may be measuring a slot.

import (
	"context"
	"strings"
	"sync"
	"time"
)

const (
	// attendFor covers a slot's check, which an agent begins as soon as it has the challenge.
	attendFor   = 5 * time.Second
	attendEvery = 3 * tick
	// cutAfter is time for three pings, so that packets lost at random make no cut.
	cutAfter = 3*pingAgain - tick
)

// An attendance is one verifier's pings up to the first answer.
type attendance struct {
	name  string
	route outcome
	// cut is set if the answer came late.
	cut *loss
}

// Attend has a verifier's UDP watched closely for some seconds.
func (m *Monitor) Attend(verifier string) { m.Verifier(verifier).wanted.Store(true) }

func (o outcome) workedOverUDP() bool {
	return o.Cause == "" && strings.HasPrefix(o.Route, udp+"/") && !isLookup(o.Route)
}

// beginAttending leaves a verifier that has long been silent to the tests, which ask the other coordinators.
func (v *Verifier) beginAttending(now time.Time) (a attendance, due bool) {
	if v.wanted.Swap(false) {
		v.attendedUntil = now.Add(attendFor)
	}
	if v.attending || now.After(v.attendedUntil) || now.Sub(v.pinged) < attendEvery || !v.AnswersOverUDP() && now.Sub(v.answered) > noticeLimit {
		return a, false
	}
	v.attending = true
	v.pinged = now
	return attendance{name: v.subject.name, route: v.overUDPAt}, true
}

func (v *Verifier) finishAttending(a attendance) {
	v.attending = false
	if a.cut != nil {
		v.addLoss(*a.cut)
	}
}

// attendAll begins the pings that are due.
func (m *Monitor) attendAll(ctx context.Context, fleet []*Verifier, running *sync.WaitGroup, results chan<- attendance) {
	now := time.Now()
	for _, v := range fleet {
		if a, due := v.beginAttending(now); due {
			running.Go(func() {
				select {
				case results <- m.attend(ctx, a):
				case <-ctx.Done():
				}
			})
		}
	}
}

// attend finds no cut in a verifier that was away, as its health already says so.
func (m *Monitor) attend(ctx context.Context, a attendance) attendance {
	member := m.cfg.Roster.Member(a.name)
	lease, up := member.Lease()
	if !up {
		return a
	}
	a.cut = awaitAnswer(ctx, func(ctx context.Context) error { return pingUDP(ctx, &endpoint{addr: a.route.to, from: a.route.sent}) })
	if !member.Stayed(lease) {
		a.cut = nil
	}
	return a
}

// awaitAnswer pings until there is an answer, and returns the cut if that took long. It returns none for a silence that
// lasts, which may be this coordinator's own.
func awaitAnswer(ctx context.Context, ping func(context.Context) error) *loss {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, noticeLimit)
	defer cancel()
	for ticks := time.Tick(tick); ping(ctx) != nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
	if time.Since(began) < cutAfter {
		return nil
	}
	return &loss{began.Add(-attendEvery), time.Now()}
}

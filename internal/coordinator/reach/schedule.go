package reach

import (
	"slices"
	"time"
)

const (
	tick = 100 * time.Millisecond
	// testEvery is the time between two tests of a verifier, but for the repeat of a first failure.
	testEvery = 4 * time.Second
	// testTimeout covers seven round trips to the far side of the Earth. A verifier is given up within
	// testEvery and two of these.
	testTimeout = 2500 * time.Millisecond
	// exchangeEvery is the most time between two exchanges on a route. The tests between are pings, which cost far less.
	exchangeEvery = time.Minute
	pingAgain     = testTimeout / 5
)

// A schedule is where one verifier stands in the round of tests.
type schedule struct {
	subject  subject
	began    time.Time // the latest test
	answered time.Time // the latest that worked over UDP
	testing  bool
	asked    bool // the latest was for a doubt, or at a peer's urging
	failures int  // in a row
	passed   test // the latest, if it did

	// overUDPAt is the route on which it last answered.
	overUDPAt outcome
	// It is attended until attendedUntil. attending is set from each time that it is pinged until it answers.
	attendedUntil, pinged time.Time
	attending             bool
}

// due returns those whose first failure needs its repeat, those urged, and a tick's share of the rest, so that tests are spread evenly.
func due(fleet []*Verifier, now time.Time) []*Verifier {
	var repeats, rest []*Verifier
	for _, v := range fleet {
		switch {
		case v.testing:
		case v.failures == 1 || v.urged.Load():
			repeats = append(repeats, v)
		case now.Sub(v.began) >= testEvery:
			rest = append(rest, v)
		}
	}
	slices.SortFunc(rest, func(a, b *Verifier) int { return a.began.Compare(b.began) })
	return append(repeats, rest[:min(len(rest), 1+len(fleet)/int(testEvery/tick))]...)
}

// begin returns what to test, and the earlier test that this one may rest on.
func (v *Verifier) begin(now time.Time) (subject, test) {
	v.began, v.testing = now, true
	doubted, urged := v.doubted.Swap(false), v.urged.Swap(false)
	v.asked = doubted || urged
	if v.asked {
		return v.subject, test{}
	}
	return v.subject, v.passed
}

func (v *Verifier) finish(t test, failures int) {
	if v.asked && len(t.outcomes) == 0 { // It was void, and each stall would otherwise cost a whole round.
		v.urged.Store(true)
	}
	if v.AnswersOverUDP() {
		v.answered = t.began
	}
	if i := slices.IndexFunc(t.outcomes, outcome.workedOverUDP); i >= 0 {
		v.overUDPAt = t.outcomes[i]
	}
	if v.testing, v.failures, v.passed = false, failures, t; failures > 0 {
		v.passed = test{}
	}
}

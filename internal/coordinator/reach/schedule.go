package reach

import (
	"slices"
	"strings"
	"time"

	"regioncheck/internal/coordinator/roster"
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
	// Under load nearly every spare is doubted all the time, and a whole test takes a TLS handshake.
	spareDoubtEvery = 4 * testEvery
	pingAgain       = testTimeout / 5
	// A verifier that is unused and well is tested so many times less often.
	unusedFactor = 5
)

// A schedule is where one verifier stands in the round of tests.
type schedule struct {
	subject  subject
	member   *roster.Member
	began    time.Time // the latest test
	answered time.Time // the latest that worked over UDP
	heeded   time.Time // the latest that was asked for
	testing  bool
	asked    bool // the latest was for a doubt, or at a peer's urging
	failures int  // in a row
	passed   test // the latest that was not void, if it did
	well     bool // the latest passed, and was not void

	// overUDPAt is the route on which it last answered.
	overUDPAt outcome
}

func (o outcome) workedOverUDP() bool {
	return o.Cause == "" && strings.HasPrefix(o.Route, udp+"/") && !isLookup(o.Route)
}

// due returns those whose first failure needs its repeat, those urged, and a tick's share of the rest, so that tests are spread evenly.
func due(fleet []*Verifier, now time.Time) []*Verifier {
	var repeats, rest, unused []*Verifier
	for _, v := range fleet {
		switch {
		case v.testing:
		case v.failures == 1 || v.urged.Load():
			repeats = append(repeats, v)
		case now.Sub(v.began) < testEvery:
		case !v.subject.unused || v.failures > 0 || v.doubted.Load() || v.spareDoubtIsDue(now):
			rest = append(rest, v)
		case !v.well || now.Sub(v.began) >= unusedFactor*testEvery:
			unused = append(unused, v)
		}
	}
	share := len(fleet) / int(testEvery/tick)
	return slices.Concat(repeats, oldest(rest, 1+share), oldest(unused, 1+share/unusedFactor))
}

func oldest(verifiers []*Verifier, most int) []*Verifier {
	slices.SortFunc(verifiers, func(a, b *Verifier) int { return a.began.Compare(b.began) })
	return verifiers[:min(len(verifiers), most)]
}

// A sweep tests even the unused verifiers, since a fault that most of the fleet shares is judged differently. One begins
// whenever the number that fail has more than doubled.
type sweep struct {
	began   time.Time
	failing int // the fewest since then
}

func (s *sweep) follow(findings map[string]*finding, now time.Time) {
	failing := 0
	for _, f := range findings {
		if f.fails {
			failing++
		}
	}
	if failing > 2*s.failing+1 {
		*s = sweep{now, failing}
	}
	s.failing = min(s.failing, failing)
}

func (v *Verifier) spareDoubtIsDue(now time.Time) bool {
	return v.doubtedAsSpare.Load() && now.Sub(v.heeded) >= spareDoubtEvery
}

// begin returns what to test, and the earlier test that this one may rest on.
func (v *Verifier) begin(now time.Time) (subject, test) {
	v.began, v.testing = now, true
	doubted, urged := v.doubted.Swap(false), v.urged.Swap(false)
	v.asked = doubted || urged || v.spareDoubtIsDue(now)
	v.subject.lookups = v.passed.outcomes
	if v.asked {
		v.heeded = now
		v.doubtedAsSpare.Store(false)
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
	v.testing = false
	v.failures = failures
	v.well = failures == 0 && len(t.outcomes) > 0
	switch {
	case v.well:
		v.passed = t
	case failures > 0:
		v.passed = test{}
	}
}

package verifier

// A verifier that would otherwise fall behind leaves answers for the judge to check, since coordinators can be added and it
// cannot. That costs them time and bytes, so it leaves only as many as it must. See journal/small-verifiers.md.

import (
	"time"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

const (
	// carryLoad is the load that a verifier keeps to by carrying. The rest is for bursts.
	carryLoad = 0.75
	// sparingLoad takes its place while the coordinators are short of room.
	sparingLoad = 0.88
	// roomyLoad is the most that beats tell of a load which carrying could lower. Coordinators raise a limit quickly under it.
	roomyLoad = 0.7
	// Under leastCarryLoad, a debt comes of a burst or a hiccup that will pass by itself. But the load is a mean, and
	// is low in the rush after a start or a pause. So a debt also counts once each worker has ended rushExchanges in it.
	leastCarryLoad, rushExchanges = 0.5, 64
	// A P-256 key's answers are carried at a smaller debt, since they save four times as much for the same bytes.
	p256Debt, edwardsDebt = time.Millisecond, 3 * time.Millisecond
	// mostDebt ends the carrying soon after the load has fallen.
	mostDebt = 6 * time.Millisecond
	// shelfSize is how many of the latest unchecked reports can be sent again: 2 s of one core's, in 23 MB.
	shelfSize = 1 << 16
)

// A debt is how far the verifier would be behind, if it had only a part of its cores.
type debt struct {
	owed, at time.Duration
	ended    int // exchanges, since nothing was owed
}

func (d *debt) repay(now time.Duration, part float64) {
	d.owed = min(max(d.owed-time.Duration(part*float64(now-d.at)), 0), mostDebt)
	d.at = now
	if d.owed == 0 {
		d.ended = 0
	}
}

// tooBusyToCheck is asked as an exchange ends, and reports whether to carry its answers.
func (l *load) tooBusyToCheck(pass *wire.Pass) bool {
	owed, limit := l.debt.owed, edwardsDebt
	if pass.Sparingly {
		owed = l.sparingDebt.owed
	}
	if pass.KeyForm.IsP256() {
		limit = p256Debt
	}
	l.debt.ended++
	return l.alwaysCarry || owed > limit && (l.busy() > leastCarryLoad || l.debt.ended > rushExchanges*l.workers)
}

// neededPart is what would be left of the work if all answers were carried that may be, taking an exchange that is checked for
// two that are not.
func (l *load) neededPart() float64 { return (l.reportRate + 1) / (l.reportRate + l.optionalRate + 1) }

func (l *load) neededCores() float64 { return l.longCores * l.neededPart() }

// toldBusy leaves out the work that carrying would save. A verifier that holds itself at carryLoad would otherwise look nearly
// full at any load, and a limit on it would never be lifted. Up to roomyLoad that work counts, so the picker still spreads it.
func (l *load) toldBusy() float64 {
	workers := float64(l.workers)
	return max(l.neededCores()/workers, min(l.longCores/workers, roomyLoad))
}

// leaveUnchecked takes the answers fastest first. If the first two are valid, the second is the bound.
func (x *exchange) leaveUnchecked(answers []probe) {
	x.outcome.status, x.outcome.rtt = wire.Unchecked, answers[1].trip()
	for i := range x.carried.Answers {
		x.carried.Answers[i] = wire.Answer{Nonce: answers[i].nonce, Signature: answers[i].signature}
	}
}

// gather has an unchecked report share a signature with others of its account.
func (s *settler) gather(x *exchange) {
	if len(s.together) == wire.MaxTogether || len(s.together) > 0 && x.account != s.together[0].account {
		s.signTogether()
	}
	s.together = append(s.together, x)
}

func (s *settler) signTogether() {
	n := len(s.together)
	if n == 0 {
		return
	}
	var leaves [wire.MaxTogether]dataproof.Hash
	var carried [wire.MaxTogether]*wire.Carried
	a := s.together[0].account
	for i, x := range s.together {
		report := x.outcome.report(a.name, a.run, &x.carried)
		leaves[i], carried[i] = report.Leaf(x.pass.Challenge, x.pass.SubjectKey), &x.carried
	}
	s.message = wire.AppendTogether(s.message[:0], leaves[:n], carried[:n])
	signature := a.signer.Sign(s.message)
	for _, x := range s.together {
		x.outcome.signature = signature
	}
	s.together = s.together[:0]
}

// A shelf keeps the latest unchecked reports, in case they were lost. They are too long to keep until their passes expire.
type shelf struct {
	ring  []shelved
	count uint32
}

type shelved struct {
	wire.Carried
	outcome outcome
}

// put returns the number for get.
func (s *shelf) put(x *exchange) uint32 {
	if s.ring == nil {
		s.ring = make([]shelved, shelfSize)
	}
	s.count++
	s.ring[s.count%shelfSize] = shelved{Carried: x.carried, outcome: x.outcome}
	return s.count
}

// get returns nil if a later one has taken its place.
func (s *shelf) get(number uint32) *shelved {
	if s.count-number >= shelfSize {
		return nil
	}
	return &s.ring[number%shelfSize]
}

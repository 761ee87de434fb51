package admit

import (
	"time"

	"regioncheck/internal/ledger/credit"
	"regioncheck/internal/protocol/beat"
)

const (
	// fullAt is the share of a verifier that can be used before its provers wait.
	fullAt = 0.93
	// From nearlyFull on, the capacity is about right. It then follows a rise slowly, since most rises pass.
	nearlyFull = 0.8
	// These are the weights of one beat in the capacity: as a rule, and for a fall and a rise when nearly full.
	usualWeight, fallWeight, riseWeight = 0.5, 0.3, 0.01
	// longestHiccup is how long a verifier that says that it has room may turn provers away, and still be believed.
	longestHiccup = 300 * ms
	// What a verifier did over more than staleAfter says nothing of its load now.
	staleAfter = time.Second
	// A limit ends once the demand has fitted it for liftAfter.
	liftAfter = time.Second
	// shareMemory is the time over which a coordinator's share of a verifier's load is taken.
	shareMemory = 700 * ms
	// Each coordinator gets evening asks a second more than its share, which in time makes the shares equal. None gets under leastRate.
	evening, leastRate = 10, 75
)

// Verifier is a verifier's last word on its load. A *roster.Member is one.
type Verifier interface {
	Status() (status beat.Status, up bool)
}

// A verifierLoad reads a verifier's beats. Each says how many provers it served and how busy that made it, and so
// states its capacity. A coordinator may use the share of that which its own asks have of the verifier's load.
// The limit applies from when the verifier turns provers away, until the demand fits again.
type verifierLoad struct {
	verifier Verifier
	// last is the latest beat. It was read at lastAt, when this coordinator had placed taken asks there.
	last   beat.Status
	lastAt time.Duration
	taken  int
	// These are in exchanges a second: what it can take, and the means of what this coordinator and all have sent it.
	capacity, own, all float64
	// It last turned nobody away at wellAt, and is limited until limitedUntil.
	wellAt, limitedUntil time.Duration
}

func newVerifierLoad(now time.Duration, verifier Verifier) *verifierLoad {
	last, _ := verifier.Status()
	return &verifierLoad{verifier: verifier, last: last, lastAt: now}
}

func (v *verifierLoad) allowance(now time.Duration, demand float64, taken int) credit.Allowance {
	if status, _ := v.verifier.Status(); status.Run != v.last.Run || status.Clock-v.last.Clock >= beat.Interval*3/4 {
		if status.Run == v.last.Run && status.Exchanges > v.last.Exchanges && status.Clock-v.last.Clock < staleAfter {
			v.hear(now, status, taken)
		}
		v.last, v.lastAt, v.taken = status, now, taken
	}
	if now >= v.limitedUntil {
		return credit.Allowance{}
	}
	rate := max(v.capacity*v.own/v.all+evening, leastRate)
	if demand > rate {
		v.limitedUntil = now + liftAfter
	}
	return credit.Allowance{Rate: rate}
}

func (v *verifierLoad) hear(now time.Duration, status beat.Status, taken int) {
	span := status.Clock - v.last.Clock
	served := float64(status.Exchanges-v.last.Exchanges) / span.Seconds()
	refused := float64(status.Refused-v.last.Refused) / span.Seconds()
	weight := span.Seconds() / (span + shareMemory).Seconds()
	v.own += weight * (float64(taken-v.taken)/(now-v.lastAt).Seconds() - v.own)
	v.all += weight * (served + refused - v.all)

	if refused == 0 {
		v.wellAt = now
		v.believe(served*fullAt/max(min(status.Busy, 1), 0.01), status.Busy > nearlyFull && status.Busy != beat.Starved)
		return
	}
	if hiccup := status.Busy < fullAt && v.capacity > 0 && now-v.wellAt <= longestHiccup; hiccup {
		return
	}
	if now >= v.limitedUntil {
		v.capacity = served * fullAt
	}
	v.limitedUntil = now + liftAfter
	v.believe(served*fullAt, true)
}

// believe moves the capacity towards what a beat has stated.
func (v *verifierLoad) believe(stated float64, nearlyFull bool) {
	weight := usualWeight
	switch {
	case nearlyFull && stated > v.capacity:
		weight = riseWeight
	case nearlyFull:
		weight = fallWeight
	}
	v.capacity += weight * (stated - v.capacity)
}

package admit

import (
	"time"

	"regioncheck/internal/base/credit"
	"regioncheck/internal/protocol/beat"
)

const (
	// fullAt is the share of a verifier that can be used before its provers wait.
	fullAt = 0.93
	// A verifier is limited once it turns away this share of its provers.
	leastExcess = 0.01
	// What a verifier has turned away over more than staleAfter says nothing of its load now.
	staleAfter = time.Second
	// longestHiccup is how long a verifier that says that it has room may turn provers away, and still be believed.
	longestHiccup = 300 * ms
	// settlesIn is how long a budget takes to fall from all of a verifier to fullAt.
	settlesIn = 1500 * ms
	// From nearlyFull on, a budget is about right. It then follows a rise of the capacity slowly, since most rises pass.
	nearlyFull = 0.8
	// A verifier that refusing makes no less busy is given so many times what it serves.
	growth = 1.25
	// These are the weights of one beat in the budget: as a rule, and for a fall and a rise when nearly full.
	usualWeight, fallWeight, riseWeight = 0.5, 0.3, 0.01
)

// Verifier is a verifier's last word on its load. A *roster.Member is one.
type Verifier interface {
	Status() (status beat.Status, up bool)
}

// A stated resource is a verifier. It keeps its own queue short by turning provers away, and its beats say how busy it
// is, so its capacity needs no search. Each coordinator scales its own load by the same factor, to what would fill it.
type stated struct {
	verifier Verifier

	last beat.Status
	use  use // since that beat
	// These are means of what this coordinator sends it in a second, and of what all do.
	own, all float64
	budget   float64 // asks a second, or 0 for no limit
	// It was last within its capacity at wellAt, and last turned provers away at turnedAt. The demand last passed the budget at boundAt.
	wellAt, turnedAt, boundAt time.Duration
	capacity                  float64 // exchanges a second, as it stated at wellAt
}

func (s *stated) grant(now time.Duration, u use) (credit.Grant, bool) {
	s.use.span += u.span
	s.use.taken += u.taken
	s.use.demand = u.demand
	if u.demand > s.budget {
		s.boundAt = now
	}
	if status, _ := s.verifier.Status(); status.Run != s.last.Run || status.Clock != s.last.Clock {
		if span := status.Clock - s.last.Clock; status.Run == s.last.Run && span > 0 && span < staleAfter {
			s.hear(now, status, span)
		}
		s.last = status
		s.use = use{}
	}
	if now-s.boundAt >= retrySpread*time.Second { // Those who were refused have come back by then.
		s.budget = 0
	}
	return credit.Grant{Budget: s.budget}, false
}

// hear takes a beat that follows the last by span.
func (s *stated) hear(now time.Duration, status beat.Status, span time.Duration) {
	served, refused := float64(status.Exchanges-s.last.Exchanges)/span.Seconds(), float64(status.Refused-s.last.Refused)/span.Seconds()
	sent := float64(s.use.taken) / s.use.span.Seconds()
	credit.Smooth(&s.own, sent, span, 700*ms)
	credit.Smooth(&s.all, served+refused, span, 700*ms)
	if served == 0 {
		return
	}
	turnsAway := refused > leastExcess*(served+refused)
	if !turnsAway && status.Busy < nearlyFull {
		s.forgetCallsThatEnded(sent, served)
	}
	capacity := served * fullAt / min(max(status.Busy, leastExcess), 1)
	if !turnsAway && status.Busy <= fullAt+leastExcess {
		s.wellAt = now
		s.capacity = capacity
	}
	if turnsAway {
		s.turnedAt = now
	}
	lately := now-s.wellAt <= max(longestHiccup, span+beat.Interval) // One that has little to do beats seldom.
	switch {
	case !turnsAway && s.budget == 0:
		return
	case s.budget == 0 && lately && served+refused < growth*s.capacity:
		return // It is a burst or a hiccup. A limit would come after it, and refuse far more than the verifier did.
	case turnsAway && status.Busy < fullAt:
		if lately && status.Busy > 0 && served+refused < s.capacity { // It is a hiccup.
			return
		}
		capacity = served
	case !turnsAway && !lately && now-s.turnedAt >= settlesIn: // Refusing has made it no less busy, and it serves everyone.
		capacity = growth * served
	}
	share, weight := max(capacity*s.own/s.all, credit.LeastBudget), usualWeight
	switch {
	case s.budget == 0:
		s.boundAt = now
		weight = 1
	case share > s.use.demand && now-s.turnedAt > longestHiccup:
		// It has room for all who ask. Following every fall and few rises would keep a load that fits just short of fitting.
		s.budget = 0
		return
	case status.Busy < nearlyFull || status.Busy == beat.Starved || refused > served/10:
	case share > s.budget:
		weight = riseWeight
	default:
		weight = fallWeight
	}
	s.budget += weight * (share - s.budget)
}

// forgetCallsThatEnded starts the means again if they understate this coordinator's part, while it is held to a budget.
// Provers call a spare without any coordinator taking room, so each coordinator takes those calls for the others'.
// Once they have ended, all would leave the verifier idle for seconds. See journal/paused-hot-verifier.md.
func (s *stated) forgetCallsThatEnded(sent, served float64) {
	if s.budget > 0 && sent/served > s.own/s.all {
		s.own = min(sent, served)
		s.all = served
	}
}

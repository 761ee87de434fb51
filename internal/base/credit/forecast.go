package credit

import (
	"cmp"
	"time"
)

const (
	// Challenges are ahead of a resource once it would need longer than aheadBy for those that are out, and they are over leastOut.
	aheadBy, leastOut = 1500 * ms, 500
	// Until a ceiling is found blindOut may be out, or what is served in blindFor. Past that, asks rise no faster than the service.
	blindOut, blindFor, blindRise = 25_000, 5 * time.Second, 1.25
	// A rehearsal fills the resource in about foundIn, and then measures it for measureFor. The result counts for trustFor.
	foundIn, measureFor, trustFor = 500 * ms, time.Second, 5 * time.Second
	// mostShare of that is handed out, since a queue would show too late to be corrected.
	mostShare = 0.99
	// What was admitted beyond it is made up for in about repayIn.
	repayIn = time.Second
	// Prompt tenants yield to a forecast's work from a queue of yieldAt, and get next to nothing from one of shutAt.
	yieldAt, shutAt = 200 * ms, 400 * ms
	// However few challenges have come back, some of the next may.
	mostAbandoning = 0.9
)

func (c *Claim) submitting() float64 { return 1 - c.Abandoning }

// A forecast limits the asks of slow provers, whose work comes too late for a queue to show an overload. Its rates are in checks.
//
// While challenges are ahead, it needs the most that the resource can serve. The ledger shows that in a rehearsal: users
// add dummy saves, until either the demand is served or the service stops rising.
type forecast struct {
	ahead bool
	// ceiling is the most that the resource can serve, or 0 if it has not been found to be under the demand.
	ceiling float64
	// dummies is the rate of a rehearsal that is under way.
	dummies float64
	// The ceiling has been measured for measured, and is measured again from trustedUntil.
	measured, trustedUntil time.Duration
	// debt is the queue that there would be if every admitted ask had brought its work at once.
	debt float64
}

func (b *Bank) foresee(now, elapsed time.Duration) {
	f, all := &b.forecast, &b.all
	if b.Kind == Cores {
		b.rate(now, elapsed)
	}
	known := cmp.Or(f.ceiling, b.capacity)
	f.debt = min(max(f.debt+(all.Taken*all.submitting()-known)*elapsed.Seconds(), 0), max(all.Out, 0))
	most := max(leastOut, cmp.Or(f.ceiling, b.best)*aheadBy.Seconds())
	if f.ahead { // Or each submission would make room for an ask.
		most /= 2
	}
	if f.ahead = all.Out > most; b.Shared {
		b.rehearse(now, elapsed)
	}
}

// rate finds the cores' ceiling. Their idle share shows it, unless the host gives that share to others. A queue then shows a lower one.
func (b *Bank) rate(now, elapsed time.Duration) {
	f := &b.forecast
	if f.measured = max(f.measured-elapsed/2, 0); b.busy() {
		f.measured = min(f.measured+3*elapsed/2, foundIn)
	}
	if f.measured == foundIn {
		f.trustedUntil = now + 3*trustFor
	}
	if f.ceiling = b.all.Rated; now < f.trustedUntil {
		f.ceiling = min(f.ceiling, b.capacity/max(b.CheckCost, 1))
	}
}

func (b *Bank) rehearse(now, elapsed time.Duration) {
	f, wanted, served := &b.forecast, b.all.Demand*b.all.submitting(), b.service.rate
	switch {
	case now < f.trustedUntil:
	case f.dummies == 0 && f.ceiling > 0 && b.queue > b.Short && now < f.trustedUntil+trustFor: // It is full as it is.
	case !f.ahead || wanted < b.capacity+leastRush && f.ceiling == 0 || wanted < served:
		*f = forecast{ahead: f.ahead, debt: f.debt}
	case f.measured >= measureFor:
		f.dummies, f.measured, f.trustedUntil = 0, 0, now+trustFor
		b.capacity = f.ceiling
		f.debt += f.ceiling * b.queue.Seconds() / 3 // No more, since the next rehearsals may still see the same queue.
	default:
		if f.dummies == 0 {
			b.service.watchAfresh()
		}
		f.dummies = max(rush*wanted-b.all.Arrived, 1)
		switch {
		case f.measured > 0 && served < 2*f.ceiling:
			Smooth(&f.ceiling, b.service.steps[0], elapsed, f.measured)
			f.measured += elapsed
		case served > 0 && b.service.sinceHigh >= rateSteps*b.Step+2*min(b.floor, b.all.Wait):
			if f.ceiling == 0 { // The debt so far was counted against a lower capacity.
				f.debt = max(f.debt-served*foundIn.Seconds(), 0)
			}
			f.ceiling, f.measured = served, rateSteps*b.Step
		default:
			f.measured = 0
		}
	}
}

// foreseen returns the asks a second that may be admitted, or 0 for any number.
func (b *Bank) foreseen() float64 {
	f, all := &b.forecast, &b.all
	var checks float64
	switch {
	case f.ahead && f.ceiling > 0:
		checks = mostShare*f.ceiling - f.debt/repayIn.Seconds()
	case b.Kind == Ledger && all.Out > max(blindOut, b.best*blindFor.Seconds()):
		checks = blindRise*b.capacity + leastRush
	default:
		return 0
	}
	if budget := max(checks/all.submitting(), LeastBudget); budget < rush*all.Demand {
		return budget
	}
	return 0
}

// leftOver returns the asks a second that prompt tenants may have beside a forecast, or 0 for any number. The resource may be
// promised in full for as long as slow provers take. Nothing would then work off a queue, so it is kept from forming.
func (b *Bank) leftOver() float64 {
	if b.queue <= yieldAt || b.foreseen() == 0 {
		return 0
	}
	return max(b.asks(b.pace())*float64(shutAt-b.queue)/float64(shutAt-yieldAt), LeastBudget/(1+b.queue.Seconds()))
}

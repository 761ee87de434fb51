package credit

import "time"

const (
	// mostSlack is the longest queue that leaves a check its second, beside its measuring, its route and a hiccup.
	mostSlack = 700 * ms
	// Slack is spent, and earned back, so many times slower than time passes.
	spendSlowness, earnSlowness = 6, 2
	// A demand is steep if its rise takes it to steepFrom times the best service within foresight.
	steepFrom, foresight = 1.75, 500 * ms
)

// slack is the queue that the leader lets form before it refuses anything.
//
// A refusal is a miss, and so is a check that takes over a second. A queue that passes in time is neither. So the rules only say
// that the ledger may be full, and the slack decides whether that costs an ask. This is its invariant:
//
//	Whichever rule began a limit, its budget is at least the ledger's capacity while the queue is within the slack.
//
// The slack is whole until an overload has shown itself real, in one of three ways.
//   - It lasts. A queue stands that the ledger is not working off, which spends the slack in about three seconds.
//   - It is steep. Its queue would pass the slack before a refusal could take effect.
//   - The leader's link drops packets.
//
// Then a longer queue would serve no check more, and the budget holds the aim. Slow provers are held by the forecast, apart from this.
type slack struct {
	spent  time.Duration
	demand float64 // the mean of about the last foresight
}

// allowed is the queue that a budget steers for.
func (b *Bank) allowed() time.Duration {
	if !b.Shared {
		return b.aim
	}
	return max(b.aim, mostSlack-b.slack.spent)
}

func (b *Bank) spendSlack(now, elapsed time.Duration) {
	s, demand := &b.slack, b.all.Demand
	Smooth(&s.demand, demand, elapsed, foresight)
	steep := demand+max(demand-s.demand, 0) > b.asks(steepFrom*b.best)
	catchingUp := b.asks(b.service.mean(lumpySteps)) > rush*demand
	fits := b.queue < b.Short && !b.limited
	switch {
	case b.limited && steep || b.Overflowing:
		s.spent = mostSlack
	case catchingUp || fits:
		s.spent = max(s.spent-elapsed/earnSlowness, 0)
	case b.queue > b.Long || now < b.waryUntil:
		s.spent = min(s.spent+elapsed/spendSlowness, mostSlack)
	}
}

package credit

import (
	"slices"
	"time"
)

// shortestRound is the least time over which a rate is taken.
const shortestRound = 100 * time.Millisecond

// A throughput is the rate of work in each of the last rounds. A round lasts at least one delay, and ends only when
// work is done. So a pause of any length spoils one round, and the others remember the rate from before it.
type throughput struct {
	rates  [4]float64 // the latest first
	began  time.Time
	amount float64 // in this round
}

// add counts work that is done, and reports whether that ended a round.
func (t *throughput) add(now time.Time, amount float64, delay time.Duration) bool {
	if t.began.IsZero() {
		t.began = now
	}
	t.amount += amount
	round := now.Sub(t.began)
	if amount == 0 || round < max(delay, shortestRound) {
		return false
	}
	copy(t.rates[1:], t.rates[:])
	t.rates[0] = t.amount / round.Seconds()
	t.began, t.amount = now, 0
	return true
}

func (t *throughput) ago(rounds int) float64 { return t.rates[rounds] }

func (t *throughput) best() float64 { return slices.Max(t.rates[:]) }

func (t *throughput) mean() (mean float64) {
	for _, rate := range t.rates {
		mean += rate / float64(len(t.rates))
	}
	return mean
}

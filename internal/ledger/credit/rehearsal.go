package credit

import "time"

// A Rehearsal finds out whether the leader's links could carry saves that are reserved and have not come yet. Until slow
// provers submit, nothing else tells a ledger that has room from one that has none. The leader sends its followers
// padding through the rehearsal's window, until that has reached the rate needed or has had time to.
type Rehearsal struct {
	Window
	need  float64 // bytes a second
	began time.Time
}

func (r *Rehearsal) passed() bool { return r.done.best() >= r.need }

// Over reports whether to stop sending.
func (r *Rehearsal) Over(now time.Time) bool {
	return r.passed() || now.Sub(r.began) > 6*shortestRound+10*r.delay
}

// HasRoom also keeps the padding to twice the rate that is needed.
func (r *Rehearsal) HasRoom() bool {
	return r.open == 0 || r.Window.HasRoom() && r.done.amount < 2*r.need*max(r.delay, shortestRound).Seconds()
}

package roster

import (
	"fmt"
	"slices"
	"time"
)

const (
	// dateSlack is how far ahead of most verifiers' wall clocks a date may be. It allows for beats on their way.
	dateSlack = 5 * time.Second
	dateEvery = 250 * time.Millisecond
)

// readDates takes the median of the wall clocks of the verifiers that are up. The caller holds r.mu.
func (r *Roster) readDates(now time.Duration) {
	if now < r.datesDue && r.dateOrigin.Load() != nil {
		return
	}
	r.datesDue = now + dateEvery
	origins := make([]time.Duration, 0, len(r.members))
	for _, m := range r.members {
		if v := m.view.Load(); v.up() {
			origins = append(origins, v.wall-v.heardAt)
		}
	}
	if len(origins) < crowd { // one liar would decide
		r.dateOrigin.Store(nil)
		return
	}
	slices.Sort(origins)
	r.dateOrigin.Store(&origins[len(origins)/2])
}

// NoLater returns a date in Unix milliseconds as it is, unless most verifiers' clocks put it in the
// future. Then it returns their date, and an error that says so.
func (r *Roster) NoLater(dateMs int64) (int64, error) {
	origin := r.dateOrigin.Load()
	if origin == nil {
		return dateMs, nil
	}
	theirs := (*origin + r.now()).Milliseconds()
	if ahead := time.Duration(dateMs-theirs) * time.Millisecond; ahead > dateSlack {
		return theirs, fmt.Errorf("the ledger's time is %v ahead of most verifiers' clocks: set the clocks of the replicas, or of the verifiers",
			ahead.Round(time.Second))
	}
	return dateMs, nil
}

package admit

import (
	"time"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/protocol/beat"
)

const (
	// longestHiccup is how long a resource that says that it has room may turn work away, and still be believed.
	longestHiccup = 300 * ms
	// From nearlyFull on, a budget is about right. It then follows a rise of the capacity slowly, since most rises pass.
	nearlyFull = 0.87
	// These are the weights of one reading in the capacity: as a rule, and for a fall and a rise when nearly full.
	usualWeight, fallWeight, riseWeight = 0.5, 0.3, 0.05
)

// A telling is what a limiter keeps of a resource that says how busy it is, and so tells its own capacity.
type telling struct {
	roomy  bool          // it has told a capacity, and is not full now
	wellAt time.Duration // when it last had no queue
}

// hiccups reports whether any queue is too young to speak against the told capacity. What is served meanwhile says nothing of that.
func (t *telling) hiccups(now time.Duration) bool { return t.roomy && now-t.wellAt <= longestHiccup }

// believe moves the capacity towards what a reading tells of it, if anything.
func (l *limiter) believe(now time.Duration, r meter.Reading, asksEach float64) {
	tells, well := r.Busy > 0 && r.Busy < fullAt, l.queue() <= l.notch()
	if l.roomy = tells && l.capacity > 0; well {
		l.wellAt = now
	}
	if !tells || !well && l.hiccups(now) {
		return
	}
	told, weight := float64(r.Served)/r.Span.Seconds()*asksEach*fullAt/r.Busy, usualWeight
	if l.budget > 0 && r.Busy > nearlyFull && r.Busy != beat.Starved {
		if weight = fallWeight; told > l.capacity {
			weight = riseWeight
		}
	}
	l.capacity, l.carried = l.capacity+weight*(told-l.capacity), 0
}

package credit

import "time"

const (
	// A route has grown if the wait leaps by leastLeap or more in one step, after calmFor with no queue. A queue grows step by step.
	leastLeap, calmFor = 100 * ms, time.Second
	// New connections take up to opensIn to be made and to carry the load.
	opensIn = 2500 * ms
)

// A route follows the way to the leader's followers. For a second or two after it has grown, TCP carries as little as a link that has
// narrowed, and refusals would not hasten it.
type route struct {
	calm time.Duration
	// It opens until openUntil, unless a wait is under grownTo.
	openUntil, grownTo time.Duration
}

// watchRoute takes a leap for the floor. If it was a pause, the wait falls again, and the floor with it.
func (b *Bank) watchRoute(now, elapsed time.Duration) {
	r, risen := &b.route, b.all.Wait-b.floor
	usual := b.all.Arrived < rush*b.capacity+leastRush // On a thin link a flood leaps too.
	if b.Shared && usual && r.calm >= calmFor && risen >= leastLeap && risen <= b.Long {
		b.floor, r.openUntil = b.all.Wait, now+opensIn
		r.grownTo = b.floor - risen/2
	}
	if r.calm += elapsed; risen > b.Short/2 || b.limited {
		r.calm = 0
	}
	if b.floor < r.grownTo {
		r.openUntil = 0
	}
	if b.opening() {
		b.stood = 0
	}
}

// opening reports whether TCP is still opening its window on a route that has grown.
func (b *Bank) opening() bool { return b.steppedAt < b.route.openUntil }

package window

import (
	"cmp"
	"time"
)

// A Rehearsal paces dummy saves, which show how much the ledger can take. They get only the room that real saves leave, and
// never make a round trip longer by more than the slack and half a route. The zero value is ready.
type Rehearsal struct {
	due       float64
	began, at time.Time
	// route is the shortest round trip since it began.
	route time.Duration
}

// Due returns how many dummies of a size may be sent now, if they are wanted at that rate. Those with no room are left out.
func (r *Rehearsal) Due(now time.Time, rate float64, size int, w *Window) int {
	if rate == 0 || r.at.IsZero() {
		*r = Rehearsal{began: now, at: now}
		return 0
	}
	r.due, r.at = min(r.due+rate*now.Sub(r.at).Seconds(), 1+rate*slack.Seconds()), now
	r.route = min(cmp.Or(r.route, w.before), cmp.Or(w.before, r.route))
	// That round trip may have had a queue in it. So the room opens slowly, and heartbeats never fall far behind at once.
	span := min(3*r.route/2+slack, now.Sub(r.began)/2)
	room := min(w.Room(), least/2+int(w.rate*span.Seconds())-w.open)
	count := max(min(int(r.due), (room+size-1)/size), 0)
	r.due -= float64(count)
	return count
}

package rpc

import "time"

// Once BBR has seen no shorter round trip for ten seconds, it sends only four packets at a time for 200 ms, to measure the
// route. Every save would wait for that. Starting BBR afresh keeps its window, and starts the ten seconds again.
const (
	renewAfter = 8 * time.Second
	renewRetry = 100 * time.Millisecond
	// renewSlack is about what a busy host adds to a round trip.
	renewSlack = 2 * time.Millisecond
)

// A renewal says when to start a connection's BBR afresh.
type renewal struct{ next time.Time }

// due looks at the path only now and then. A fresh BBR takes the least round trip of the last five minutes for the route's,
// and searches for more bandwidth. So behind a longer route or a queue, it is left to make its measurement.
func (r *renewal) due(now time.Time, look func() path) bool {
	if now.Before(r.next) {
		return false
	}
	p := look()
	if p.roundTrip > 3*p.least/2+renewSlack {
		r.next = now.Add(renewRetry)
		return false
	}
	r.next = now.Add(renewAfter)
	return true
}

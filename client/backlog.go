package client

import (
	"math"
	"time"
)

const (
	// A span lasts at least spanTime and spanAsks, so that one stall cannot fill it.
	spanTime, spanAsks = 50 * time.Millisecond, 8
	// A backlog is forgotten gradually. Otherwise all calls would return at once, and build it again.
	backlogHalfLife = time.Second
)

// A backlog estimates a coordinator's standing queue, as CoDel does: it is the least that any ask of a span has waited
// beyond the round trip. Asks show it best, since they wait for nothing but the coordinator's cores.
type backlog struct {
	wait time.Duration

	// These describe the span that is under way.
	began time.Time
	asks  int
	least time.Duration
}

func (b *backlog) note(waited time.Duration, now time.Time) {
	if b.asks == 0 {
		b.began = now
		b.least = waited
	}
	b.asks++
	b.least = min(b.least, waited)
	if span := now.Sub(b.began); span >= spanTime && b.asks >= spanAsks {
		remembered := float64(b.wait) * math.Exp2(-span.Seconds()/backlogHalfLife.Seconds())
		b.wait = max(b.least, time.Duration(remembered))
		b.asks = 0
	}
}

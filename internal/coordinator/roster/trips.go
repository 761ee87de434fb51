package roster

import (
	"slices"
	"sync/atomic"
	"time"
)

// A verifier that no check names is called for its lag every quickEvery, or every slowEvery if that is over slowTrip.
const quickEvery, slowEvery, slowTrip = 4 * time.Second, 500 * time.Millisecond, 75 * time.Millisecond

// trips has the times that one verifier took to answer its latest calls. All but usual is guarded by roster.mu.
type trips struct {
	latest [5]time.Duration // the newest is first
	count  int
	due    time.Duration // when another is wanted
	usual  atomic.Int64  // their median, which one stall leaves alone
}

func (t *trips) add(trip, now time.Duration) {
	copy(t.latest[1:], t.latest[:])
	t.latest[0] = trip
	t.count = min(t.count+1, len(t.latest))
	sorted := t.latest
	slices.Sort(sorted[:t.count])
	usual := sorted[(t.count-1)/2]
	t.usual.Store(int64(usual))
	t.due = now + quickEvery
	if max(trip, usual) > slowTrip || t.count < len(t.latest) {
		t.due = now + slowEvery
	}
}

// wanted reports whether another is due.
func (t *trips) wanted(now time.Duration, resting bool) bool {
	if resting && max(t.latest[0], time.Duration(t.usual.Load())) <= slowTrip && t.count == len(t.latest) {
		return now >= t.due+4*quickEvery
	}
	return now >= t.due
}

// Lag is how long the verifier usually takes to answer a call, or 0 if it has answered none.
func (m *Member) Lag() time.Duration { return time.Duration(m.trips.usual.Load()) }

package admit

import (
	"time"

	"regioncheck/internal/base/meter"
)

const (
	// A rush is a load of over so many times what the resource is known to carry, and leastRush asks a second more.
	rush, leastRush = 1.25, 150
	// A rush is limited once it has raised the wait for so long.
	rushFor = 100 * ms
	// On a long route that is so many round trips, since a window that is opening raises the wait too.
	openingTrips = 3
	// Work that has been held back for longer is late for its caller, whatever the reason.
	longestBacklog = 1500 * ms
	// The usual wait follows a rise so many times slower than time passes.
	usualSlowness = 20
)

// An onset is the evidence of overload that a limiter gathers while it has no budget.
type onset struct {
	usual   time.Duration // the wait before any recent rise
	rushed  time.Duration // how long there has been both a rush and a rise
	stood   int           // readings with a queue that has not been going away
	highest time.Duration // of their waits
	creep   creep
}

func (l *limiter) rushes(carried float64) bool { return l.offered > leastRush+rush*carried }

// overloaded counts a reading, and reports whether to begin refusing. A rise of the wait is enough in a rush. Any other
// load would have fitted a moment ago, so its wait is given time to pass, as that of a pause or of a longer route does.
func (l *limiter) overloaded(now, elapsed time.Duration, r meter.Reading, serves float64) bool {
	l.usual = min(l.wait, l.usual+elapsed/usualSlowness)
	// Load that has moved here from other coordinators leaves as much spare capacity as it needs, so it is no rush.
	if l.rushed += elapsed; !l.rushes(max(l.carried, serves+r.Spare)) || l.wait-l.usual < l.short {
		l.rushed = 0
	}
	tolerated := l.long
	if now < l.fullUntil {
		tolerated = min(l.short+l.jitter, l.long)
	}
	if l.highest = max(l.highest, l.wait); l.queue() <= tolerated {
		l.stood, l.highest = 0, l.wait
	} else if l.wait < l.highest-l.long/2 { // One fall may only be another coordinator's turn at a queue that stands.
		l.stood, l.highest = max(l.stood-l.patience/2, 0), l.wait
	} else if r.Served > 0 {
		l.stood++
	}
	l.creep.follow(now, l.wait, l.kind)
	return l.creep.creeps() || l.rushed >= max(rushFor, openingTrips*l.roundTrip()) || l.stood >= l.patience || l.backlog > longestBacklog
}

package placement

import (
	"cmp"
	"time"
)

// leastSpan outlasts any queue that admission lets stand.
const leastSpan = 10 * time.Second

// Least is the least of the times measured in the last one or two leastSpans. Load only adds to a measurement, and
// adds most at the leader, which would look slowest whoever it is. The zero value is ready.
type Least struct {
	since          time.Time
	latest, before time.Duration
}

// Note takes a measurement, and returns the least.
func (l *Least) Note(now time.Time, took time.Duration) time.Duration {
	if l.since.IsZero() {
		l.latest = took
	}
	if now.Sub(l.since) >= leastSpan {
		l.since, l.before, l.latest = now, l.latest, took
	}
	l.latest = min(l.latest, took)
	return l.value()
}

func (l *Least) value() time.Duration { return min(l.latest, l.before) }

// Distances has, for each pair of replicas, the least time in which the first has lately got the second to write an entry.
// Feeders are chosen by it. A full link would otherwise move them about, and each move sends entries again.
type Distances map[[2]string]*Least

// Note takes what the replicas have measured.
func (d Distances) Note(now time.Time, replicas map[string]Replica) {
	for from, r := range replicas {
		for to, roundTrip := range r.RoundTrips {
			if other, heard := replicas[to]; heard {
				pair := [2]string{from, to}
				d[pair] = cmp.Or(d[pair], new(Least))
				d[pair].Note(now, roundTrip+other.Sync)
			}
		}
	}
}

// Between returns the distance from one replica to another, if it has ever been measured.
func (d Distances) Between(from, to string) (time.Duration, bool) {
	if least := d[[2]string{from, to}]; least != nil {
		return least.value(), true
	}
	return 0, false
}

package herd

import (
	"maps"
	"slices"
	"time"

	"regioncheck/internal/coordinator/admit"
)

// A second sums up the checks that were asked for in it. Saved and the figures of saves go by when they happened.
type second struct {
	Asked, Refused, InTime, Saved int
	// Hedged and Repeated are submissions beyond a check's first, and Expired the checks that never got a verdict.
	Hedged, Repeated, Expired int
	// Answered saves had spent InOutbox together before they were sent, and InRequest since.
	Answered            int
	InOutbox, InRequest time.Duration
	// Waits counts the verdicts by their milliseconds from the ask, rounded up.
	Waits map[int]int
	// Refusals counts them by their cause.
	Refusals map[string]int
	Limits   []limit
}

func newSecond() second { return second{Waits: map[int]int{}, Refusals: map[string]int{}} }

func (s *second) merge(other *second) {
	s.Asked += other.Asked
	s.Refused += other.Refused
	s.InTime += other.InTime
	s.Saved += other.Saved
	s.Hedged += other.Hedged
	s.Repeated += other.Repeated
	s.Expired += other.Expired
	s.Answered += other.Answered
	s.InOutbox += other.InOutbox
	s.InRequest += other.InRequest
	s.Limits = append(s.Limits, other.Limits...)
	addCounts(s.Waits, other.Waits)
	addCounts(s.Refusals, other.Refusals)
}

func (s *second) answered(inOutbox, inRequest time.Duration) {
	s.Answered++
	s.InOutbox += inOutbox
	s.InRequest += inRequest
}

func addCounts[K comparable](to, from map[K]int) {
	for key, count := range from {
		to[key] += count
	}
}

// missedPerMillion rounds up, as it counts failures.
func (s *second) missedPerMillion() int {
	return (1_000_000*(s.Asked-s.InTime) + s.Asked - 1) / max(1, s.Asked)
}

// waitMs is the wait that a share of the verdicts came within.
func (s *second) waitMs(share float64) (ms int) {
	left := 0.0
	for _, count := range s.Waits {
		left += share * float64(count)
	}
	for _, ms = range slices.Sorted(maps.Keys(s.Waits)) {
		if left -= float64(s.Waits[ms]); left <= 0 {
			break
		}
	}
	return ms
}

// A tally is what some coordinators saw.
type tally struct {
	// Seconds has one more than the load, for the verdicts that come after it.
	Seconds []second
	// Problems counts failed saves by their cause.
	Problems map[string]int
}

func newTally(length time.Duration) tally {
	t := tally{Seconds: make([]second, (length+time.Second-1)/time.Second+1), Problems: map[string]int{}}
	for i := range t.Seconds {
		t.Seconds[i] = newSecond()
	}
	return t
}

func (t *tally) at(when time.Duration) *second {
	return &t.Seconds[min(int(when/time.Second), len(t.Seconds)-1)]
}

func (t *tally) asked(at time.Duration, refusal admit.Refusal) {
	t.at(at).Asked++
	if refusal.Refused() {
		t.at(at).Refused++
		t.at(at).Refusals["refused: "+string(refusal.Cause)]++
	}
}

func (t *tally) saved(k *check, now time.Duration) {
	t.at(now).Saved++
	s, wait := t.at(k.asked), now-k.asked
	s.Waits[int(wait.Milliseconds())+1]++
	if wait <= k.limit {
		s.InTime++
	}
}

func (t *tally) merge(other *tally) {
	for i := range other.Seconds {
		t.Seconds[i].merge(&other.Seconds[i])
	}
	addCounts(t.Problems, other.Problems)
}

func (t *tally) sum(from, to int) *second {
	sum := new(newSecond())
	for i := from; i < to; i++ {
		sum.merge(&t.Seconds[i])
	}
	return sum
}

package verifier

import (
	"math"
	"time"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

const (
	// stallLimit is how late the verifier may run before it counts as stalled.
	stallLimit = 50 * time.Millisecond
	// tickEvery is how often it looks at its clocks while an exchange is open.
	tickEvery = 25 * time.Millisecond
	// glanceEvery is how often it looks while a report of its could still be
	// submitted, so that its beats tell of a pause since. After that it sleeps.
	glanceEvery = 100 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// watch notices stalls and clock jumps from the readings that it is shown.
type watch struct {
	last         stamp.Reading
	pauses       stamp.Pauses
	stalledUntil time.Duration
	faults       faults
}

// faults counts what voids an exchange. One is void if the counts have changed
// since it began.
type faults struct {
	stalls, jumps uint64
}

// observe takes a reading, and the time by which the verifier should have run.
// Work that waited only because other work was being done is no stall: the
// delay counts from the last reading at the earliest.
func (w *watch) observe(r stamp.Reading, due time.Duration) (stalled bool) {
	if stalled = r.After-max(due, w.last.After) >= stallLimit; stalled {
		w.faults.stalls++
		w.stalledUntil = r.After
	}
	if r.JumpedSince(w.last) {
		w.faults.jumps++
	}
	w.last = w.pauses.Count(r)
	return stalled
}

// voids returns the status of an exchange that began at those counts, if it is
// void, and otherwise 0.
func (w *watch) voids(since faults) wire.Status {
	switch {
	case w.faults.stalls != since.stalls:
		return wire.Stalled
	case w.faults.jumps != since.jumps:
		return wire.ClockJumped
	}
	return 0
}

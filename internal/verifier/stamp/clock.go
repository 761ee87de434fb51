// Package stamp sends and receives datagrams, and says when each left or
// arrived. Every error is on one side: a departure is never too late and an
// arrival never too early, so no round trip comes out short. docs/time.md
// gives the reasoning.
package stamp

import "time"

// Reading is one look at two clocks. The kernel stamps packets with the wall
// clock, which steps and slews. The raw clock does neither, and every time that
// this package returns is on it.
type Reading struct {
	// Before and After are the raw clock on either side of reading Wall.
	Before, After time.Duration
	// Wall is the time since 1970.
	Wall time.Duration
	// Cycles is the processor's counter between Before and After, or 0 if there is none to use.
	Cycles uint64
	// Paused is for how long that counter has shown the raw clock to stand still, in all. Only Pauses.Count sets it.
	Paused time.Duration
}

// Clock takes a Reading. It is safe for concurrent use.
type Clock func() Reading

// The raw clock less the wall clock lies between these two.
func (r Reading) leastOffset() time.Duration { return r.Before - r.Wall }
func (r Reading) mostOffset() time.Duration  { return r.After - r.Wall }

// JumpedSince reports whether the clocks have parted by more than slewing can
// explain. Linux slews by a little over a tenth at most.
func (r Reading) JumpedSince(earlier Reading) bool {
	const slack = 100 * time.Microsecond
	parted := max(r.leastOffset()-earlier.mostOffset(), earlier.leastOffset()-r.mostOffset())
	return parted > slack+(r.After-earlier.Before)/9
}

// LostSince returns how much less the raw clock has surely counted than the wall clock or the processor's counter, or 0.
func (r Reading) LostSince(earlier Reading) time.Duration {
	return max(0, earlier.leastOffset()-r.mostOffset(), r.Paused-earlier.Paused)
}

// departure converts a send stamp, given readings from before the write and
// after the stamp was collected. A stamp outside them is not believed.
func departure(stamp time.Duration, before, after Reading) time.Duration {
	if stamp < before.Wall || stamp > after.Wall {
		return before.After
	}
	return max(before.After, stamp+min(before.leastOffset(), after.leastOffset()))
}

// spanLength is the most time whose readings a history merges.
const spanLength = 2 * time.Millisecond

// history is how the clocks have stood over the last half second or more.
type history struct {
	spans [256]span // a ring
	count uint
}

type span struct {
	first      Reading
	mostOffset time.Duration
}

// back returns the span n before the latest.
func (h *history) back(n uint) *span { return &h.spans[(h.count-1-n)%uint(len(h.spans))] }

func (h *history) add(r Reading) {
	if latest := h.back(0); h.count > 0 && r.After-latest.first.Before < spanLength {
		latest.mostOffset = max(latest.mostOffset, r.mostOffset())
		return
	}
	h.count++
	*h.back(0) = span{r, r.mostOffset()}
}

// offsetSince returns the largest offset seen since before a stamp, if the
// history goes back so far. Whichever way the wall clock has moved since, the
// stamp plus that offset is not early.
func (h *history) offsetSince(stamp time.Duration) (offset time.Duration, ok bool) {
	offset = h.back(0).mostOffset
	for n := range min(h.count, uint(len(h.spans))) {
		s := h.back(n)
		if offset = max(offset, s.mostOffset); s.first.Wall <= stamp {
			return offset, true
		}
	}
	return 0, false
}

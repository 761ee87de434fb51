package history

import (
	"cmp"
	"slices"
	"sort"
)

// An event is when something happened to the verdict with a number.
type event struct {
	ms  float64
	seq uint64
}

// mirrored turns the order of both times and numbers around. It is its own inverse.
func (e event) mirrored() event { return event{-e.ms, ^e.seq} }

// A frontier takes events in any order, and keeps only those with a higher number than every earlier one. That is
// enough to say exactly what the highest number was at any time.
type frontier struct {
	events []event
	// The first pruned events rise in both time and number.
	pruned int
}

func (f *frontier) add(e event) {
	f.events = append(f.events, e)
	if len(f.events) > 2*f.pruned {
		f.prune()
	}
}

// prune returns the events that are kept.
func (f *frontier) prune() []event {
	if f.pruned == len(f.events) {
		return f.events
	}
	slices.SortFunc(f.events, func(a, b event) int { return cmp.Or(cmp.Compare(a.ms, b.ms), cmp.Compare(b.seq, a.seq)) })
	kept := f.events[:1]
	for _, e := range f.events[1:] {
		if e.seq > kept[len(kept)-1].seq {
			kept = append(kept, e)
		}
	}
	f.events = kept
	f.pruned = len(kept)
	return kept
}

// highestBefore returns the event with the highest number before a time, or the zero event.
func (f *frontier) highestBefore(ms float64) event {
	events := f.prune()
	if i := sort.Search(len(events), func(i int) bool { return events[i].ms >= ms }); i > 0 {
		return events[i-1]
	}
	return event{}
}

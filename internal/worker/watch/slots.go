package watch

import (
	"hash/crc32"
	"slices"
	"time"

	"regioncheck/api"
)

const (
	lifeMs = int64(api.ChallengeLife / time.Millisecond)
	// A slot's challenge is dated leadMs before its moment. It then expires before a verifier forgets its exchange, and
	// would make another.
	leadMs = 1000
	// spreadMs is for how long after a change a coordinator may go on without knowing of it.
	spreadMs = 5000
	// skewMs is more than two coordinators' reckonings of the ledger's time differ by.
	skewMs = 1000
)

// slots divides time for a server with data. Each slot has one challenge, from a moment that only coordinators know.
type slots struct{ lengthMs, startMs int64 }

// slotsOf gives each server its own boundaries, so that they do not ask in step.
func slotsOf(s *server) slots {
	lengthMs := api.SlotLength(s.Interval()).Milliseconds()
	return slots{lengthMs, int64(crc32.ChecksumIEEE([]byte(s.Stamp))) % lengthMs}
}

// sameSlots reports whether an edit leaves a server's slots as they were. next is nil for a removal.
func sameSlots(old, next *server) bool {
	return next != nil && next.Stamp == old.Stamp && slotsOf(next) == slotsOf(old)
}

func (t slots) at(ms int64) (slot int64) { return (ms - t.startMs) / t.lengthMs }

func (t slots) start(slot int64) (ms int64) { return t.startMs + slot*t.lengthMs }

// excused returns the outages that excuse a server's slots from some time on.
func (t slots) excused(record *outages, region, stamp string, sinceMs int64) downtime {
	var all []outage
	for _, o := range slices.Concat(record.of(fault, region).since(sinceMs), record.of(pause, "/"+stamp).since(sinceMs)) {
		all = append(all, o.outage)
	}
	for _, o := range record.of(pause, "/"+region).since(sinceMs - 2*t.lengthMs) {
		all = append(all, outage{FromMs: t.start(t.at(o.FromMs-1) + 1), ToMs: o.ToMs + t.lengthMs})
	}
	slices.SortFunc(all, byStart)
	return downtimeOf(slices.DeleteFunc(all, func(o outage) bool { return o.ToMs < o.FromMs }), func(outage) bool { return true })
}

// missed counts the slots between two others that no outage touched.
func (t slots) missed(after, before int64, down downtime) (count int64) {
	next := after + 1
	for _, o := range down.since(t.start(next)) {
		if t.at(o.FromMs) >= before {
			break
		}
		count, next = count+max(0, t.at(o.FromMs)-next), max(next, t.at(o.ToMs)+1)
	}
	return count + max(0, before-next)
}

package state

import (
	"hash/crc32"
	"time"

	"regioncheck/api"
)

// LeadMs is how long before its moment a slot's challenge is dated. It then expires before a verifier forgets its exchange,
// and would make another.
const LeadMs = 1000

// Slots divides steady time for a server with data. Each slot has one challenge.
type Slots struct{ LengthMs, OffsetMs int64 }

// SlotsOf gives each enrolment its own boundaries, so that servers do not ask in step.
func SlotsOf(enrolment string, interval time.Duration) Slots {
	lengthMs := api.SlotLength(interval).Milliseconds()
	return Slots{lengthMs, int64(crc32.ChecksumIEEE([]byte(enrolment))) % lengthMs}
}

// At returns the number of the slot that has a time.
func (t Slots) At(ms int64) (slot int64) { return (ms - t.OffsetMs) / t.LengthMs }

// Start returns a slot's first millisecond.
func (t Slots) Start(slot int64) (ms int64) { return t.OffsetMs + slot*t.LengthMs }

// Begun counts the slots that begin from one time until just before another.
func (t Slots) Begun(fromMs, toMs int64) int { return int(max(0, t.At(toMs-1)-t.At(fromMs-1))) }

func (t *Terms) interval() time.Duration { return time.Duration(t.IntervalMs) * time.Millisecond }

// Slots matter only for a server with data.
func (t *Terms) Slots() Slots { return SlotsOf(t.Enrolment, t.interval()) }

// sameSlots reports whether an edit leaves a server's slots as they were. next is nil for a removal.
func sameSlots(old, next *Terms) bool {
	return next != nil && next.Enrolment == old.Enrolment && next.Slots() == old.Slots()
}

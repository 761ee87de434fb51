package watch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/agent"
)

const (
	lifeMs = int64(api.ChallengeLife / time.Millisecond)
	// A slot's challenge is dated leadMs before its moment. It then expires before a verifier forgets its exchange, and
	// would make another.
	leadMs = 1000
	// openMs is how long after the moment it is given out. The rest of its life is for the check.
	openMs = 25_000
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

// moment leaves the end of the slot free for the check.
func (t slots) moment(secret []byte, stamp string, slot int64) (ms int64) {
	mac := hmac.New(sha256.New, secret)
	mac.Write(binary.BigEndian.AppendUint64([]byte("regioncheck slot v1\x00"+stamp), uint64(t.start(slot))))
	return t.start(slot) + int64(binary.BigEndian.Uint64(mac.Sum(nil))>>1)%max(t.lengthMs/2, t.lengthMs-lifeMs)
}

// due returns the date of the challenge that an ask gets, and how long the slot has left. A refusal tells nothing of a
// moment that is to come. It goes by the ask's time too, or a copy of an earlier ask could spend the slot's passes.
func due(s *server, secret []byte, askedMs, nowMs int64) (issuedMs int64, left time.Duration, err error) {
	t := slotsOf(s)
	slot := t.at(nowMs)
	momentMs, left := t.moment(secret, s.Stamp, slot), time.Duration(t.start(slot+1)-nowMs)*time.Millisecond
	switch {
	case min(askedMs, nowMs) < momentMs:
		return 0, 0, api.RetryLater(api.CodeNotDue, api.SlotPoll(s.Interval()), "the moment of this slot's challenge has not come")
	case nowMs >= momentMs+openMs:
		return 0, 0, slotOver(left)
	}
	return momentMs - leadMs, left, nil
}

func slotOver(left time.Duration) error {
	return api.RetryLater(api.CodeNotDue, min(left, agent.LongestSleep), "this slot's challenge is over")
}

// excused returns the outages that excuse a server's slots from some time on.
//
// A host can overload the service once it has seen a slot's challenge. So load excuses only the slots that follow it,
// and only if slots were refused, which the rest of its tenant's load does not bring about.
func (t slots) excused(record *outages, region string, sinceMs int64) downtime {
	// An outage is dated from the uptime entry before its first refusal.
	const backdatedMs = int64((slowestBeat + time.Second) / time.Millisecond)
	faults, loads := record.of(fault, region), record.of(lostSlots, region)
	if loads = loads.since(sinceMs - backdatedMs - 2*t.lengthMs); len(loads) == 0 {
		return faults
	}
	var all []outage
	for _, o := range faults.since(sinceMs) {
		all = append(all, o.outage)
	}
	for _, o := range loads {
		all = append(all, outage{FromMs: t.start(t.at(o.FromMs+backdatedMs) + 1), ToMs: t.start(t.at(o.ToMs+backdatedMs)+2) - 1})
	}
	slices.SortFunc(all, byStart)
	return downtimeOf(all, func(outage) bool { return true })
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

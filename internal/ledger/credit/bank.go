// Package credit is the flow control of saves. It touches no socket or clock.
//
// The leader keeps only a Window of saves on their way to the followers. What does not fit waits in queues whose length
// is known, and what is saved meanwhile is the ledger's capacity. A Budget turns the two into a rate of new checks.
// Coordinators claim what they are asked for, and the leader's Bank grants each its share. See journal/credits.md.
package credit

import (
	"maps"
	"slices"
	"time"
)

const (
	// ClaimEvery is how often a busy coordinator claims.
	ClaimEvery = 50 * time.Millisecond
	// claimLife is how long a claim counts.
	claimLife = 500 * time.Millisecond
	// ceilingLife is how long a ceiling, or the finding that none is needed, is believed.
	ceilingLife = 10 * time.Second
	// Fewer reservations than leastReserved are worth no rehearsal.
	leastReserved = 500
	// usualSave is a save's size in bytes, until some have been seen. The mean is of about sizeMemory entries.
	usualSave, sizeMemory = 750, 32
)

// A Claim is what one coordinator needs of the ledger.
type Claim struct {
	// Client tells one coordinator's claims from another's.
	Client uint64
	// Demand is the saves a second that its asks would lead to, if none were refused.
	Demand float64
	// Reserved counts its challenges that may yet be submitted, and Waiting the saves that it has not sent.
	Reserved, Waiting int
	// Capacity is that of its last grant. A new leader starts from it.
	Capacity float64
}

// A Grant is the answer to a Claim. Its rates are in saves a second, and 0 is no limit.
type Grant struct {
	// Rate is how many checks the coordinator may admit.
	Rate float64
	// Ceiling is its share of what the ledger is known to save. Rate can pass that to find more room, but slow provers
	// would show a mistake too late.
	Ceiling float64
	// Capacity is that of the whole ledger.
	Capacity float64
	// Window is the size of the leader's, and Throughput the bytes a second that it has lately saved.
	Window, Throughput int
	// Delay is how long a commit takes when nothing is ahead of it, and Queue how long all saves that wait will take.
	Delay, Queue time.Duration
}

// Room is how many bytes a coordinator may have unanswered, at such a round trip from the leader. It lets one
// coordinator fill the leader's window.
func (g Grant) Room(roundTrip time.Duration) int {
	const leastOpen, longestTrip = 64 << 10, 500 * time.Millisecond
	room := g.Window*3/2 + int(2*float64(g.Throughput)*min(roundTrip, longestTrip).Seconds())
	if g.Rate == 0 { // The load may have risen since the grant.
		return 2*room + leastOpen
	}
	return room
}

// Piece is the size in bytes at which another request should be started.
func (g Grant) Piece() int { return g.Window / pieces }

// A Bank is a leader's account of what the ledger can take and who wants it. It is not safe for concurrent use.
type Bank struct {
	Window Window

	budget   Budget
	claims   map[uint64]timedClaim
	granted  bool // in this term
	saved    int  // since the last tick
	saveSize float64
	// ceiling is the capacity that was last seen or rehearsed, or 0 if there was room for all.
	ceiling   float64
	ceilingAt time.Time
}

type timedClaim struct {
	Claim
	at time.Time
}

// NewBank returns a bank that limits nothing.
func NewBank() *Bank {
	return &Bank{budget: Budget{Tolerance: Tolerance}, claims: map[uint64]timedClaim{}, saveSize: usualSave}
}

// Resign forgets all but the window.
func (b *Bank) Resign() {
	window := b.Window
	*b = *NewBank()
	b.Window = window
}

// Saved ends a flight of so many saves, which are committed.
func (b *Bank) Saved(now time.Time, f Flight, saves int) {
	b.Window.Answer(now, f)
	b.saved += saves
	b.saveSize += (float64(f.bytes)/float64(saves) - b.saveSize) / sizeMemory
}

func (b *Bank) total() (all Claim) {
	for _, c := range b.claims {
		all.Demand += c.Demand
		all.Reserved += c.Reserved
		all.Waiting += c.Waiting
	}
	return all
}

// Tick takes the number of saves that wait for the window. It is to be called about every 25 ms.
func (b *Bank) Tick(now time.Time, waiting int) {
	maps.DeleteFunc(b.claims, func(_ uint64, c timedClaim) bool { return now.Sub(c.at) > claimLife })
	all := b.total()
	b.budget.Note(now, Usage{
		Served: float64(b.saved), Demand: all.Demand, Saturated: waiting > 0, Backlog: float64(waiting + all.Waiting), Delay: b.Window.delay,
	})
	b.saved = 0
	switch {
	case b.budget.capacity > 0:
		b.ceiling, b.ceilingAt = b.budget.capacity, now
	case now.Sub(b.ceilingAt) > ceilingLife && b.unproven() == 0:
		b.ceiling = 0
	}
}

// unproven is how many more saves a second are being reserved than the ledger is making, if they are piling up.
func (b *Bank) unproven() float64 {
	all, saving := b.total(), b.budget.served.mean()
	if float64(all.Reserved) < max(leastReserved, 0.75*all.Demand) || all.Demand < margin*saving {
		return 0
	}
	return margin*all.Demand - saving
}

// Rehearsal returns one that is due, or nil. The caller plays it, and passes it to Rehearsed.
func (b *Bank) Rehearsal(now time.Time) *Rehearsal {
	if now.Sub(b.ceilingAt) <= ceilingLife || b.unproven() == 0 {
		return nil
	}
	b.ceilingAt = now
	return &Rehearsal{need: b.unproven() * b.saveSize, began: now}
}

// Rehearsed takes a rehearsal that is over.
func (b *Bank) Rehearsed(r *Rehearsal) {
	b.ceiling = 0
	if !r.passed() {
		b.ceiling = r.done.mean()/b.saveSize + b.budget.served.mean()
	}
}

// Grant answers a claim.
func (b *Bank) Grant(now time.Time, c Claim) Grant {
	if !b.granted && c.Capacity > 0 {
		b.budget.limit(now, c.Capacity)
		b.ceiling = c.Capacity
	}
	b.granted = true
	b.claims[c.Client] = timedClaim{c, now}
	demands := make([]float64, 0, len(b.claims))
	for _, other := range b.claims {
		demands = append(demands, other.Demand)
	}
	return Grant{
		Rate: FairShare(b.budget.Rate(now), demands), Ceiling: FairShare(b.ceiling, demands), Capacity: b.budget.capacity,
		Window: b.Window.Size(), Throughput: int(b.Window.done.best()), Delay: b.Window.delay, Queue: b.budget.queue,
	}
}

// FairShare returns the rate at which those who ask for less get all of it, and the others share the rest equally.
// It sorts the demands.
func FairShare(total float64, demands []float64) float64 {
	slices.Sort(demands)
	share := total
	for i, demand := range demands {
		share = total / float64(len(demands)-i)
		if demand >= share {
			break
		}
		total -= demand
	}
	return share
}

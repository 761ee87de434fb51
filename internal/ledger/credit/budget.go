package credit

import (
	"math"
	"time"
)

const (
	// Tolerance is the queue that the ledger may have before a demand that it cannot meet is limited.
	Tolerance = 150 * time.Millisecond
	// A demand of over margin times the best recent rate cannot be met.
	margin = 1.25
	// A smaller demand is limited once its queue has stood for patience. The backlog of a change of leader goes sooner.
	patience = 3 * time.Second
	// horizon is the time in which a queue is worked off. It must be longer than most checks take from ask to submission.
	horizon = time.Second
	// leastShare of the capacity is handed out however long the queue, so that small tenants keep their shares.
	leastShare = 0.25
	// With no queue the rate doubles in calmDoubling, slowly at first. After twice that the limit ends.
	calmDoubling = 1500 * time.Millisecond
	// roundWeight is the weight of one round in the capacity.
	roundWeight = 0.25
)

// A Usage is what has happened at a resource since the last one. Its work is counted in any one unit.
type Usage struct {
	Served float64
	// Demand is the work a second that is being asked for, whether or not it is admitted.
	Demand float64
	// Saturated says that work waits because the resource has all that it can take.
	Saturated bool
	// The queue in front of the resource is given as an amount of work, or as a time.
	Backlog float64
	Wait    time.Duration
	// Delay is how long work takes when nothing is ahead of it.
	Delay time.Duration
}

// A Budget says how much work a second may be admitted for a resource that keeps its own queue.
//
// It is open or limited. Open, it refuses nothing. It becomes limited when the resource is saturated, serves no more than
// it did in the round before, and has a queue that the demand will not let it work off. What a saturated resource serves
// is its capacity. Limited, it hands out that capacity, less what shortens the queue to a third of the tolerance. If the
// resource then has room, the rate rises, and after three seconds the budget is open again.
//
// Work that is on its way is no part of the queue, so a long route is not load. Set Tolerance before use.
type Budget struct {
	Tolerance time.Duration

	served throughput
	// hadRoom says that the resource was not saturated throughout this round, and fullRounds counts the last ones in which it was.
	hadRoom    bool
	fullRounds int
	capacity   float64 // 0 while open
	queue      time.Duration
	// shortAt is when the queue was last within the tolerance, and fullAt when the last full round ended.
	shortAt, fullAt time.Time
}

// Note takes the next usage. It is to be called a few times in a round.
func (b *Budget) Note(now time.Time, u Usage) {
	b.hadRoom = b.hadRoom || !u.Saturated
	if b.served.add(now, u.Served, u.Delay) {
		b.endRound(now)
	}
	rate := b.capacity
	if rate == 0 {
		rate = b.served.best()
	}
	b.queue = u.Wait + time.Duration(u.Backlog/max(rate, 1)*float64(time.Second))
	long := u.Saturated && b.queue > b.Tolerance+3*u.Delay
	if !long {
		b.shortAt = now
	}
	switch {
	case b.capacity > 0:
		if !u.Saturated && now.Sub(b.fullAt) > 2*calmDoubling {
			b.capacity = 0
		}
	case !long || b.fullRounds < 2 || b.served.ago(0) > margin*b.served.ago(1):
	case u.Demand > margin*rate || now.Sub(b.shortAt) > patience:
		b.limit(now, max(b.served.ago(0), b.served.ago(1)))
	}
}

func (b *Budget) endRound(now time.Time) {
	full := !b.hadRoom
	b.hadRoom = false
	if full {
		b.fullRounds++
		b.fullAt = now
	} else {
		b.fullRounds = 0
	}
	if rate := b.served.ago(0); b.capacity > 0 && (full || rate > b.capacity) {
		b.capacity += roundWeight * (rate - b.capacity)
	}
}

func (b *Budget) limit(now time.Time, capacity float64) {
	b.capacity = capacity
	b.fullAt = now
}

// Rate is how much work a second may be admitted, or 0 for no limit.
func (b *Budget) Rate(now time.Time) float64 {
	share := max(1+(b.Tolerance/3-b.queue).Seconds()/horizon.Seconds(), leastShare)
	if b.queue < b.Tolerance {
		calm := min(now.Sub(b.fullAt).Seconds()/calmDoubling.Seconds(), 2)
		share *= math.Exp2(calm * calm * calm)
	}
	return b.capacity * share
}

// Queue is how long the work that waits will take.
func (b *Budget) Queue() time.Duration { return b.queue }

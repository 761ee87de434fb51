package credit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const ms = time.Millisecond

// A Kind says how one kind of resource is judged.
type Kind struct {
	// Step is the time between a user's claims.
	Step time.Duration
	// A queue of Short that is growing limits a rush. Any other load is limited once a queue of Long has stood for patience.
	Short, Long, patience time.Duration
	// leastAsks is how many asks a piece of served work stands for at least.
	leastAsks float64
}

// The kinds of resource.
var (
	Cores  = Kind{25 * ms, 20 * ms, 50 * ms, time.Second, 0}
	Ledger = Kind{50 * ms, 60 * ms, 400 * ms, 1800 * ms, 1}
)

// notch is the least change of the wait that counts.
func (k Kind) notch() time.Duration { return k.Short / 4 }

const (
	// LeastBudget is the fewest asks a second that are granted while there is no queue.
	LeastBudget = 75
	// LongestBacklog is how long work may be held back before it is late for its caller, whatever the reason.
	LongestBacklog = 1500 * ms
	// LongestPause is how long a resource may serve nothing before asks are refused. A change of leader takes less.
	LongestPause = 750 * ms
	// Life is how long a claim or a grant counts.
	Life = time.Second
	// A rush brings over so many times the known capacity, and leastRush more.
	rush, leastRush = 1.15, 100
	// A flood brings over so many times the known capacity.
	flood = 4
	// A wait grows once it has risen in so many steps in a row. A pause or a longer route raises it only once.
	growingSteps = 3
	// mostShare of the capacity is handed out as the last of a queue goes.
	mostShare = 0.95
	// Modest tenants may have assuredShare of the capacity on top of a drain's budget. With a half, the queue could stand.
	assuredShare = 0.25
	// A queue is worked off in so many feedback delays. Faster would overshoot, and leave the resource idle.
	drainDelays = 2.5
	// The capacity follows a lower rate of service over so many feedback delays, so a short wait teaches little.
	learningDelays = 3
	// A budget that probes doubles in so many feedback delays, slowly at first. After a first queue it takes quickDoubling.
	doubling, quickDoubling = 17, 4
	// It never passes so many times what has been served.
	boldest = 1.25
	// A budget is lifted once the demand has fitted in it for liftAfter. A marginal one does not count as fitting for waryFor.
	liftAfter, waryFor = time.Second, 10 * time.Second
)

// A phase is the state of a bank.
type phase int

const (
	// While open there is no limit.
	open phase = iota
	// While draining the budget is under what the resource serves, so that its queue goes.
	draining
	// While probing the budget rises from the capacity, until a queue forms again or the demand fits.
	probing
)

// A Bank turns the claims on one resource into grants. It is not safe for concurrent use.
//
//	open     -> draining  when the resource is overloaded
//	draining -> probing   when the queue has gone, or refusing has not shortened the wait
//	draining -> open      instead, if the queue went by itself, or the demand has fitted for liftAfter
//	probing  -> draining  when the resource is overloaded
//	probing  -> open      when the demand has fitted for liftAfter
//
// Two rules keep delay from counting as load. The floor rises only at the end of a drain, to a wait that refusing did not
// remove. The capacity rises with any service, and but for a slow decay falls only in a drain, when the resource is busy.
type Bank struct {
	Kind
	// Overflowing is set while the resource knows that it is full. A wait is then a queue for certain.
	Overflowing bool

	claims    map[uint64]dated
	all       Claim // the claims together, at the last step
	steppedAt time.Duration

	phase   phase
	beganAt time.Duration // of the phase
	budget  float64       // asks a second
	boundAt time.Duration // when the demand last did not fit in it
	// These are in work a second: the capacity, what this drain makes of it, and what it was when this probe began.
	capacity, measured, from float64
	// sure says that a long drain, or one that ended a probe, has shown the capacity.
	sure bool
	waits
}

type dated struct {
	Claim
	at time.Duration
}

// NewBank returns an open bank.
func NewBank(kind Kind) *Bank {
	return &Bank{Kind: kind, claims: map[uint64]dated{}, waits: waits{floor: kind.Long, usual: kind.Long}}
}

// Claim takes a user's claim, and returns its grant. Now is the time since any fixed moment.
func (b *Bank) Claim(now time.Duration, user uint64, claim Claim) Grant {
	maps.DeleteFunc(b.claims, func(_ uint64, c dated) bool { return now-c.at > Life })
	if len(b.claims) == 0 {
		b.resume(now, claim)
	}
	b.claims[user] = dated{claim, now}
	if elapsed := now - b.steppedAt; elapsed >= b.Step*9/10 { // A claim may come a little early.
		b.steppedAt = now
		b.step(now, elapsed)
	}
	return b.grant(claim)
}

// Stalled notes that the resource has served nothing for over LongestPause. A queue that this leaves is drained at once.
func (b *Bank) Stalled() { b.stood = b.patience }

// resume starts from what the first user knows, after a time in which another bank may have served it.
func (b *Bank) resume(now time.Duration, first Claim) {
	b.capacity = first.capacity
	b.floor = cmp.Or(first.floor, b.Long)
	b.steppedAt = now - b.Step
	b.stood = 0
	b.crept = 0
	b.enter(now, open)
	if first.limited {
		b.enter(now, probing)
	}
}

func (b *Bank) enter(now time.Duration, next phase) {
	b.phase = next
	b.beganAt = now
	b.boundAt = now
	switch next {
	case open:
		b.sure = false
		b.from = 0
	case draining:
		b.measured = b.capacity
		b.movedAt = now
		b.high, b.low = b.all.Wait, b.all.Wait
	case probing:
		b.from = b.capacity
	}
}

func (b *Bank) step(now, elapsed time.Duration) {
	b.all = b.together()
	b.follow(b.Kind, b.all, elapsed)
	if b.phase == draining && b.queue() > b.notch() {
		Smooth(&b.measured, b.all.Served, elapsed, learningDelays*b.delay())
	}
	if b.phase == draining && b.all.Backlog >= b.Long {
		b.capacity = b.measured
	}
	b.capacity = max(b.capacity*math.Exp2(-elapsed.Minutes()), b.all.Served)
	b.measured = max(b.measured, b.all.Served)
	if b.all.Demand > b.budget || b.marginal(now) {
		b.boundAt = now
	}
	switch {
	case b.phase == draining:
		if b.drained(now) {
			b.endDrain(now)
		}
	case b.overloaded():
		b.enter(now, draining)
	case b.phase == probing && now-b.boundAt >= liftAfter:
		b.enter(now, open)
	}
	b.budget = b.budgetAt(now)
}

// together sums the claims' rates. Its waits are those that two fifths of the load stay within, so that one user's bad
// route limits nobody else.
func (b *Bank) together() (all Claim) {
	claims := slices.SortedFunc(maps.Values(b.claims), func(x, y dated) int {
		return cmp.Or(cmp.Compare(x.Wait, y.Wait), cmp.Compare(x.Arrived, y.Arrived), cmp.Compare(x.Demand, y.Demand))
	})
	for _, c := range claims {
		all.Demand += c.Demand
		all.Admitted += c.Admitted
		all.Arrived += c.Arrived
		all.MeanArrived += c.MeanArrived
		all.Served += c.Served
	}
	all.Wait = b.all.Wait // in case all are idle
	quicker := 0.0
	for _, c := range claims {
		if c.Wait > 0 && quicker <= 0.4*(all.Demand+all.Arrived) {
			all.Wait, all.Backlog = c.Wait, c.Backlog
			quicker += c.Demand + c.Arrived
		}
		all.Lag += time.Duration(float64(c.Lag) * c.Arrived / max(all.Arrived, 1))
	}
	return all
}

func (b *Bank) queue() time.Duration { return max(b.all.Wait-b.floor, 0) }

// delay is the feedback delay: how long a change of the budget takes to show in the wait.
func (b *Bank) delay() time.Duration { return b.all.Lag + 3*b.floor/2 + 3*b.Step }

// asks turns a rate of work into one of asks. Not every challenge is submitted.
func (b *Bank) asks(work float64) float64 {
	return work * max(b.all.Admitted/max(b.all.MeanArrived, 1), b.leastAsks)
}

// marginal reports whether the demand is so near a capacity that was lately shown that a queue would take seconds to form.
func (b *Bank) marginal(now time.Duration) bool {
	return b.sure && now-b.beganAt < waryFor && b.all.Demand > b.asks(b.from)/rush
}

// overloaded reports whether to begin a drain. A short queue is enough if it grows under more load than the resource is
// known to carry. Any other load would have fitted a moment ago, so its wait is given time to pass.
func (b *Bank) overloaded() bool {
	carried := rush*b.capacity + leastRush
	rushed := b.all.Arrived > carried && b.all.Demand > carried*b.leastAsks && b.all.Wait-b.usual > b.Short
	probed := b.phase == probing && b.all.Demand > mostShare*b.asks(b.capacity) && b.queue() > b.Short
	// On a long route a window that opens raises the wait too, for a few round trips.
	grows := b.rises >= growingSteps+int(2*min(b.floor, b.usual)/b.Step)
	// A budget that binds rises too slowly for that. Noise can hide its growth, but a drain that finds no queue then costs little.
	grows = grows || b.phase == probing && b.all.Demand > b.budget && (b.rises >= growingSteps || b.queue() > 3*b.Short/2)
	// Asks that were refused during a stall have brought no work yet.
	stalled := b.all.Demand > b.asks(carried) && b.queue() > LongestPause
	// On a thin link answers come too far apart to show the growth. Behind a pause, a resource with room catches up at once.
	swamped := rushed && b.queue() > b.Long && b.all.Arrived > flood*b.capacity
	full := b.Overflowing && b.queue() > b.Short
	return full || (rushed || probed) && grows || swamped || stalled || b.crept > 3*b.Short || b.stood >= b.patience || b.all.Backlog > LongestBacklog
}

// drained reports whether the queue has gone, or the wait has held still for so long that it must be delay.
func (b *Bank) drained(now time.Duration) bool {
	if b.moved(b.Kind, b.all.Wait) {
		b.movedAt = now
	}
	patience := 2*b.delay() + b.queue()
	if b.queue() < min((b.high-b.floor)/4, b.Long) { // Refusing has had its effect already.
		patience = b.delay()
	}
	return b.all.Backlog < b.Short && (b.queue() <= b.notch() || now-b.movedAt > patience && !b.Overflowing)
}

// endDrain learns what the drain has shown. Only a queue shows the capacity, and only a delay the floor.
func (b *Bank) endDrain(now time.Duration) {
	least := min(b.low, b.all.Wait)
	gone := least-b.floor <= b.Short
	wasQueue := gone && now-b.beganAt >= b.delay()
	// A first queue that went before refusing could have had any effect needs no budget, unless a stall had refused the asks.
	burst := gone && !wasQueue && b.from == 0 && b.high-b.floor < Ledger.Long
	if wasQueue {
		b.capacity = b.measured
	}
	// Behind a longer wait callers submit again, and their repeats make the capacity look less than it is.
	b.sure = b.high-b.floor < LongestBacklog && (b.sure || wasQueue && (b.from > 0 || now-b.beganAt > learningDelays*b.delay()))
	b.floor = least
	b.stood = 0
	b.crept = 0
	if burst || !b.sure && now-b.boundAt >= liftAfter {
		b.enter(now, open)
		return
	}
	b.enter(now, probing)
}

func (b *Bank) budgetAt(now time.Duration) float64 {
	switch b.phase {
	case draining:
		budget := max(mostShare*b.asks(b.all.Served), LeastBudget) / (1 + float64(b.queue())/(drainDelays*float64(b.delay())))
		// However slow the checks, next to nothing is added to a backlog that makes them late.
		return max(budget*(1-float64(b.all.Backlog)/float64(LongestBacklog)), min(budget, LeastBudget))
	case probing:
		delays := float64(now-b.beganAt) / float64(b.delay())
		from, doublings := b.asks(b.from), delays/quickDoubling
		if b.sure {
			from *= mostShare
			doublings = delays * delays / (doubling * doubling)
		}
		return min(max(from, LeastBudget)*math.Exp2(doublings), b.asks(boldest*b.capacity)+LeastBudget)
	default:
		return 0
	}
}

func (b *Bank) grant(claim Claim) Grant {
	g := Grant{
		Capacity: b.capacity, Proven: b.capacity * min(claim.Served/max(b.all.Served, 1), 1),
		Wait: b.all.Wait, Floor: b.floor, Queueing: b.phase == draining || b.phase == open && b.all.Wait-b.usual > b.Short,
	}
	if b.phase != open {
		demands := make([]float64, 0, len(b.claims))
		for _, c := range b.claims {
			demands = append(demands, c.Demand)
		}
		g.Budget = Level(b.budget, demands)
		g.Assured = max(Level(assuredShare*b.asks(b.capacity), demands), LeastBudget)
	}
	return g
}

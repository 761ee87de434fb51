package credit

import (
	"cmp"
	"time"
)

const (
	// grantLife is how long a grant shows that a leader is at work.
	grantLife = 400 * time.Millisecond
	// ownTolerance is the queue that one coordinator may have while the leader grants credits. More than that, with no
	// limit from the leader, means that its own way to the leader is full.
	ownTolerance = time.Second
)

// An Allowance is what a resource says that one coordinator may admit. Its rates are in checks a second, and 0 is no limit.
type Allowance struct {
	// Rate holds for all tenants, and Ceiling for those whose provers are slow.
	Rate, Ceiling float64
	// Queue is how long work waits, and Delay how long it takes apart from that.
	Queue, Delay time.Duration
	// Silent is how long work has waited with none served. Working says that the resource answers meanwhile.
	Silent  time.Duration
	Working bool
}

// Least returns the lower of two rates, where 0 is no limit.
func Least(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// An Account is a coordinator's side of the flow control. Its last grant holds until the next, so a change of leader
// changes nothing. With no grant, as under a leader of cluster version 1, it goes by a window and a budget of its own.
// The zero value is ready. It is not safe for concurrent use.
type Account struct {
	window    Window
	budget    Budget
	grant     Grant
	grantedAt time.Time
	roundTrip time.Duration // of the last claim
	saved     int           // since the last Allowance
}

func (a *Account) hasGrant() bool { return a.grant.Window > 0 }

// Capacity is for the next Claim.
func (a *Account) Capacity() float64 { return a.grant.Capacity }

// Granted takes the answer to a claim that was sent at the given time.
func (a *Account) Granted(sent, now time.Time, g Grant) {
	a.grant, a.grantedAt = g, now
	a.roundTrip = now.Sub(sent)
}

// HasRoom reports whether another request may be sent.
func (a *Account) HasRoom() bool {
	if a.hasGrant() {
		return a.window.open < a.grant.Room(a.roundTrip)
	}
	return a.window.HasRoom()
}

// Piece is the size in bytes at which another request should be started.
func (a *Account) Piece() int { return cmp.Or(a.grant.Piece(), a.window.Piece()) }

// Send counts a request, which must end in Saved or Drop.
func (a *Account) Send(now time.Time, bytes int) Flight { return a.window.Send(now, bytes) }

// Drop ends a request that got no answer.
func (a *Account) Drop(f Flight) { a.window.Drop(f) }

// Saved ends a request of so many saves, which was answered.
func (a *Account) Saved(now time.Time, f Flight, saves int) {
	a.window.Answer(now, f)
	a.saved += saves
}

// Allowance takes what the coordinator needs now. It is to be called about every 25 ms while there are asks.
func (a *Account) Allowance(now time.Time, c Claim) Allowance {
	a.budget.Tolerance = 2 * Tolerance
	if a.hasGrant() {
		a.budget.Tolerance = ownTolerance
	}
	a.budget.Note(now, Usage{
		Served: float64(a.saved), Demand: c.Demand, Backlog: float64(c.Waiting), Delay: a.window.delay,
		Saturated: c.Waiting > 0 && !a.HasRoom() && a.grant.Rate == 0,
	})
	a.saved = 0
	return Allowance{
		Rate: cmp.Or(a.grant.Rate, a.budget.Rate(now)), Ceiling: cmp.Or(a.grant.Ceiling, a.budget.capacity),
		Queue: max(a.grant.Queue, a.budget.queue), Delay: max(a.grant.Delay, a.window.delay),
		Working: now.Sub(a.grantedAt) < grantLife,
	}
}

package ledger

// A caller that has waited too long submits again, at any coordinator. If a long backlog were sent in plain order, every answer
// would come too late, and the same checks would fill the ledger's link again and again. So a backlog sends only saves whose
// callers will get the answer. See journal/bugs/collapse-after-a-zone-returns.md.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/ledger/window"
)

const (
	// CallerWait is how long a caller waits for a save, before it is told to submit again. It outlasts the election of a new leader.
	CallerWait = 1500 * time.Millisecond
	// In a backlog, a save whose challenge has less than pressing left goes before its tenant's others, the first to expire first.
	pressing = 15 * time.Second
	// One whose caller leaves within leavingSoon goes after them.
	leavingSoon = CallerWait / 2
	// One is parked if its caller leaves within neededTrips. However slow the ledger is, each try has leastTurn to be sent in.
	neededTrips, leastTurn = 2, 250 * time.Millisecond
	// It is given up once its caller has been away for goneAfter, which outlasts the pause before a retry.
	goneAfter = 600 * time.Millisecond
	siftEvery = 50 * time.Millisecond
)

// The outbox holds saves until a sender takes them. Tenants take turns, so one's backlog does not hold up another's saves.
type outbox struct {
	mu      sync.Mutex
	waiting fair.Queue[save]
	// parked are not sent unless their callers return. The oldest of them came at parkedSince.
	parked      []save
	parkedSince time.Time
	starting    bool // a sender is on its way to take them
	sifting     bool
	window      window.Window
	// saveBytes is the mean size of a save of late, and dummies how many have been saved since the last reading.
	saveBytes, dummies int
	// These count the saves that have ended.
	first, repeated, failed atomic.Uint64
}

func (s save) presses(nowMs int64) bool {
	return s.proposals[s.index].ExpiresMs-nowMs < pressing.Milliseconds()
}

// leavesAt is when its caller stops waiting.
func (s save) leavesAt() time.Time {
	if s.awaited == nil {
		return s.came.Add(CallerWait)
	}
	return s.awaited(s.index)
}

// add needs the lock.
func (o *outbox) add(s save, nowMs int64) {
	if p := &s.proposals[s.index]; s.presses(nowMs) && o.window.Room() <= 0 {
		o.waiting.PushAhead(p.Tenant, s, p.ExpiresMs)
	} else {
		o.waiting.Push(p.Tenant, s)
	}
}

// sift puts a backlog in order, and returns the saves that it gives up. It needs the lock.
func (o *outbox) sift(now time.Time, nowMs int64) (ended []save) {
	needed := min(neededTrips*o.window.Trip(), CallerWait-leastTurn)
	o.parked = append(o.parked, o.waiting.Sift(func(s save) (fair.Place, int64) {
		switch left := s.leavesAt().Sub(now); {
		case !now.Before(s.until), s.awaited != nil && left < needed:
			return fair.Out, 0
		case left < leavingSoon:
			return fair.Behind, 0
		case s.presses(nowMs):
			return fair.Ahead, s.proposals[s.index].ExpiresMs
		}
		return fair.InOrder, 0
	})...)
	o.parkedSince = now
	o.parked = slices.DeleteFunc(o.parked, func(s save) bool {
		switch left := s.leavesAt().Sub(now); {
		case !now.Before(s.until), left < -goneAfter:
			ended = append(ended, s)
		case left >= needed:
			o.add(s, nowMs)
		default:
			if s.came.Before(o.parkedSince) {
				o.parkedSince = s.came
			}
			return false
		}
		return true
	})
	return ended
}

// keepSifting sifts the outbox for as long as it holds saves back.
func (c *Client) keepSifting() {
	expired, cancel := context.WithTimeout(context.Background(), 0)
	defer cancel()
	for o, ticks, more := &c.outbox, time.Tick(siftEvery), true; more; {
		closed := false
		select {
		case <-ticks:
		case <-c.closed:
			closed = true
		}
		nowMs := c.NowMs()
		o.mu.Lock()
		var ended []save
		if closed {
			ended, o.parked = slices.Concat(o.parked, o.waiting.Sift(func(save) (fair.Place, int64) { return fair.Out, 0 })), nil
		} else {
			ended = o.sift(time.Now(), nowMs)
		}
		c.startSender()
		more = o.waiting.Len()+len(o.parked) > 0
		o.sifting = more
		o.mu.Unlock()
		if closed {
			c.giveUp(ended, ErrClosed)
		} else if len(ended) > 0 {
			c.giveUp(ended, c.gaveUp(expired))
		}
	}
}

func (c *Client) giveUp(saves []save, err error) {
	for _, m := range c.meters() {
		m.Drop(len(saves))
	}
	for _, s := range saves {
		s.setResult(Result{Err: err})
	}
	c.finish(saves)
}

// backlog is how long the oldest save has waited, whoever's turn it is.
func (o *outbox) backlog() time.Duration {
	now := time.Now()
	return now.Sub(o.oldest(now))
}

// oldest returns when the oldest save that waits came, if that is before the given time.
func (o *outbox) oldest(came time.Time) time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	for s := range o.waiting.Firsts() {
		if s.came.Before(came) {
			came = s.came
		}
	}
	if len(o.parked) > 0 && o.parkedSince.Before(came) {
		return o.parkedSince
	}
	return came
}

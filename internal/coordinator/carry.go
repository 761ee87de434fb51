package coordinator

// A full verifier may leave answers for the judge to check, if the pass allows it. See journal/small-verifiers.md.

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

const (
	// Every carryStep, the share of checks that may not carry rises by carryFall if admission limits asks for the sake
	// of the cores or the ledger, and otherwise falls by carryRise. The shares are in thousandths. A mere wait is no reason:
	// what is not carried is then refused by verifiers.
	carryStep            = 50 * time.Millisecond
	carryFall, carryRise = 10, 20
)

// carrying decides which checks' passes allow carried answers: all while there is room for them, and else ever fewer. To
// stop at once would flood the verifiers, whose refusals would then make room, and so on. It is safe for concurrent use.
type carrying struct {
	barred atomic.Int64 // thousandths

	mu   sync.Mutex
	next time.Time
}

func (s *carrying) allows(now time.Time, full func() bool) bool {
	if s.mu.TryLock() {
		if late := now.Sub(s.next); late >= 0 {
			change := int64(carryFall)
			if !full() {
				change = -carryRise * int64(1+min(late, time.Minute)/carryStep)
			}
			s.barred.Store(min(max(s.barred.Load()+change, 0), 1000))
			s.next = now.Add(carryStep)
		}
		s.mu.Unlock()
	}
	return rand.Int64N(1000) >= s.barred.Load()
}

// mayCarry reports whether a new challenge's passes allow carried answers. A watched server's never do, since its single
// reports are evidence, and one bad answer costs all that are carried.
func (c *Coordinator) mayCarry(terms *challenge.Terms) bool {
	return !isServer(terms.Context) && record.MayCarry(terms) && record.CarryFeature.On(c.Catalog.Snapshot().Version()) &&
		c.carrying.allows(time.Now(), c.limited)
}

func (c *Coordinator) limited() bool {
	return c.admission.Load(admit.CoordinatorBusy).Budget > 0 || c.admission.Load(admit.LedgerBusy).Budget > 0
}

// acceptCarried gives a record the format that its reports need. The challenge's coordinator may have heard of cluster version 4
// first, so the ledger is asked. Before that version such a report is forged, and has a bad signature. Retry-later would let any
// prover have its tenant's client give up on every coordinator.
func (c *Coordinator) acceptCarried(ctx context.Context, rec *record.Record) error {
	if !rec.HasUnchecked() || isServer(rec.Challenge.Context) {
		return nil
	}
	return c.Catalog.Seek(ctx, func(snapshot *catalog.Snapshot) bool {
		on := record.CarryFeature.On(snapshot.Version())
		if on {
			rec.UseCarriedFormat()
		}
		return on
	})
}

package coordinator

// A full verifier may leave answers for the judge to check, if the pass allows it. See journal/small-verifiers.md.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// Admission is asked every shortageStep whether it limits asks. A shortage lasts for shortageHold after that, since
// carrying less may be what has lifted the limit.
const shortageStep, shortageHold = 50 * time.Millisecond, 10 * time.Second

// A shortage is a time in which the cores or the ledger have no room. Passes then ask verifiers to carry sparingly. They never
// forbid it: only the verifier knows how much it can check, and what it could not carry it would refuse. It is safe for concurrent use.
type shortage struct {
	short atomic.Bool

	mu          sync.Mutex
	next, until time.Time
}

func (s *shortage) lasts(now time.Time, limited func() bool) bool {
	if s.mu.TryLock() {
		if !now.Before(s.next) {
			if limited() {
				s.until = now.Add(shortageHold)
			}
			s.short.Store(now.Before(s.until))
			s.next = now.Add(shortageStep)
		}
		s.mu.Unlock()
	}
	return s.short.Load()
}

// mayCarry reports whether a new challenge's passes allow carried answers. A watched server's never do, since its single
// reports are evidence, and a bad answer may be the verifier's or the server's.
func (c *Coordinator) mayCarry(terms *challenge.Terms) bool {
	return !isServer(terms.Context) && record.MayCarry(terms) && record.CarryFeature.On(c.Catalog.Snapshot().Version())
}

func (c *Coordinator) limited() bool {
	return c.admission.Load(admit.CoordinatorBusy).Budget > 0 || c.admission.Load(admit.LedgerBusy).Budget > 0
}

// acceptCarried gives a record the format that its reports need. The challenge's coordinator may have heard of cluster version 4
// first, so the ledger is asked. Before that version such a report is forged, and has a bad signature. Retry-later would let any
// prover have its tenant's client give up on every coordinator.
func (c *Coordinator) acceptCarried(ctx context.Context, rec *record.Record) error {
	if rec.Unchecked() == 0 || isServer(rec.Challenge.Context) {
		return nil
	}
	return c.Catalog.Seek(ctx, func(snapshot *catalog.Snapshot) bool {
		on := record.CarryFeature.On(snapshot.Version())
		if on {
			rec.UseCarriedFormat()
		}
		if challenge.ItemisedFeature.On(snapshot.Version()) {
			rec.JudgeAnswersApart()
		}
		return on
	})
}

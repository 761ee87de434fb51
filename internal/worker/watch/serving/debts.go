package serving

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
)

const (
	// verdictWaitMs is how long a submission has to get its verdict, here or at another coordinator.
	verdictWaitMs = 2000
	// mostLookUps bounds a tick's reads of the ledger. Submissions beyond it are taken to have no verdict.
	mostLookUps = 64
	// debtsKeptMs is how long after its slot a debt is remembered, for another coordinator's late word on that slot.
	debtsKeptMs = 60_000
)

// debts is what one coordinator owes to servers, and what it has failed to give them. It is safe for concurrent use.
//
// A server is owed one challenge in each of its time slots, and a verdict if it submits that one. A debt is the
// service's failure unless it is seen to be paid, or its error is one of the few that hostsDoing and submittersDoing name. So
// a fault that nobody has foreseen excuses the server. No other ask is owed anything: a host earns no excuse by asking again,
// and the challenge that is owed draws on a share of the service that its other asks cannot use up.
//
// The Recorder takes the failures, and saves them.
type debts struct {
	mu          sync.Mutex
	slots       map[slotID]*debt
	submissions map[wire.ChallengeID]submission
	// unsaved has the failures, by tenant.
	unsaved map[string][]lostSlot
	sweptMs int64
}

// A debt is one slot's challenge.
type debt struct {
	slot
	// claimed is set while an ask is being answered as the one that is owed.
	claimed, paid bool
	// noted is its latest failure.
	noted lostSlot
}

// A submission is waiting for its verdict.
type submission struct {
	*Server
	atMs int64
	owed *debt
	// ofSlot says that it answers the challenge of a slot.
	ofSlot bool
}

func newDebts() *debts {
	return &debts{slots: map[slotID]*debt{}, submissions: map[wire.ChallengeID]submission{}, unsaved: map[string][]lostSlot{}}
}

// claim returns the debt of a slot, and whether the caller now answers for it.
func (d *debts) claim(of slot) (owed *debt, claimed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	owed = cmp.Or(d.slots[of.slotID], &debt{slot: of})
	d.slots[owed.slotID] = owed
	if owed.claimed || owed.paid {
		return owed, false
	}
	owed.claimed = true
	return owed, true
}

// settle takes in the end of any ask, and reports whether the debt is paid by now.
func (d *debts) settle(owed *debt, claimed, served bool) (paid bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	owed.claimed = owed.claimed && !claimed
	owed.paid = owed.paid || served
	return owed.paid
}

// paid reports whether this coordinator has given out a slot's challenge.
func (d *debts) paid(id slotID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.slots[id] != nil && d.slots[id].paid
}

// lose notes a failure to pay a debt, unless the last one that was noted says the same of that time.
func (d *debts) lose(of *Server, owed *debt, atMs int64, how loss) {
	d.mu.Lock()
	defer d.mu.Unlock()
	atMs = min(atMs, owed.endMs-1)
	if owed.noted.loss == how && atMs <= owed.noted.ToMs {
		return
	}
	owed.noted = lostSlot{
		slotID: owed.slotID, Region: of.Region, loss: how,
		FromMs: max(owed.StartMs, atMs-lostSpanMs), ToMs: min(owed.endMs-1, atMs+lostSpanMs),
	}
	d.unsaved[of.Tenant] = append(d.unsaved[of.Tenant], owed.noted)
}

// take returns the failures by tenant. The caller must save them or put them back.
func (d *debts) take() map[string][]lostSlot {
	d.mu.Lock()
	defer d.mu.Unlock()
	taken := d.unsaved
	d.unsaved = map[string][]lostSlot{}
	return taken
}

func (d *debts) putBack(taken map[string][]lostSlot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for tenant, lost := range taken {
		d.unsaved[tenant] = append(lost, d.unsaved[tenant]...)
	}
}

// sweep drops the debts of slots that are long over.
func (d *debts) sweep(nowMs int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sweptMs <= nowMs && nowMs < d.sweptMs+debtsKeptMs/2 {
		return
	}
	d.sweptMs = nowMs
	maps.DeleteFunc(d.slots, func(_ slotID, each *debt) bool { return each.endMs < nowMs-debtsKeptMs })
}

// overdue removes and returns the submissions that have waited too long.
func (d *debts) overdue(nowMs int64) map[wire.ChallengeID]submission {
	d.mu.Lock()
	defer d.mu.Unlock()
	late := map[wire.ChallengeID]submission{}
	for id, each := range d.submissions {
		if each.atMs <= nowMs-verdictWaitMs || each.atMs > nowMs {
			late[id] = each
			delete(d.submissions, id)
		}
	}
	return late
}

// Submits takes note of a server's submission. What it returns takes the answer's error. One that leaves too little
// time for a verdict is owed none.
func (s *Service) Submits(terms *challenge.Challenge) (answered func(error)) {
	if s.Checks.Ready() != nil { // Either another coordinator serves, or no uptime is recorded.
		return nil
	}
	if s.Ledger.Now().Ms > terms.ExpiresMs()-verdictWaitMs {
		return nil
	}
	d, id, snapshot := s.debts, terms.ID, s.Catalog.Snapshot()
	asker, found := s.Fleet.Server(snapshot, terms.Tenant, terms.Subject)
	if !found {
		return nil
	}
	each := submission{Server: asker, atMs: s.Catalog.SteadyMs(), ofSlot: terms.Slot && api.ServerContext+asker.Stamp == terms.Context}
	dueMs := each.atMs
	if each.ofSlot {
		dueMs = snapshot.Timeline().InEpoch(terms.Epoch, terms.IssuedMs+state.LeadMs)
	}
	each.owed = &debt{slot: asker.slotAt(dueMs)}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.submissions[id] = each
	return func(err error) {
		if err == nil || submittersDoing(err) {
			d.mu.Lock()
			defer d.mu.Unlock()
			delete(d.submissions, id)
		}
	}
}

// collect turns each submission that has got no verdict into a failure.
func (s *Service) collect(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, TickEvery)
	defer cancel()
	lookUps := 0
	for id, late := range s.debts.overdue(s.Catalog.SteadyMs()) {
		if lookUps++; lookUps <= mostLookUps {
			if _, found, _ := s.Ledger.Find(ctx, id); found {
				continue
			}
		}
		s.debts.lose(late.Server, late.owed, late.atMs, loss{Refused: true, Final: true, Counts: !late.ofSlot})
	}
}

// submittersDoing reports whether an agent has brought the refusal of its submission about, or can take it elsewhere.
func submittersDoing(err error) bool {
	return hasCode(err, api.CodeExpired, api.CodeSubjectLimit) || servedElsewhere(err) ||
		errors.Is(err, context.Canceled) || errors.Is(err, catalog.ErrLargeRegions)
}

func servedElsewhere(err error) bool {
	_, elsewhere := errors.AsType[coordinator.ElsewhereError](err)
	return elsewhere
}

func hasCode(err error, codes ...api.Code) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && slices.Contains(codes, problem.Code)
}

package watch

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
)

const (
	// partSize is how many servers are saved together. Verdicts are saved between the parts.
	partSize = 125
	// planPoll is how often a read looks whether a plan has been carried out.
	planPoll = 50 * time.Millisecond
)

// A long plan is saved whole before its first part, and deleted with its last. From then on any coordinator can finish it,
// and nothing else changes the tenant's servers until one has. Both kinds are kept by tenant.
var (
	plans      = catalog.NewBulk[packed[plan]]("fleetplan").Unlisted()
	unfinished = catalog.NewKind[mark]("fleetunfinished").Unlisted()
)

var (
	errUnfinished = api.RetryLater(api.CodeUnavailable, time.Second, "a list of the tenant's servers is being saved")
	errAccepted   = api.RetryLater(api.CodeUnavailable, time.Second, "the list has been accepted and will be applied whole, but is still being saved")
)

// timeToSave is four times what the parts of a list take on a quiet ledger.
func timeToSave(servers int) time.Duration {
	return time.Duration(servers/partSize) * 80 * time.Millisecond
}

// plan is all that one edit does to a tenant's servers.
type plan struct {
	Mark  mark      `json:"mark"`
	NowMs int64     `json:"now_ms"`
	By    api.Actor `json:"by"`
	Steps []step    `json:"steps"`
}

// step gives a name its next version, or with none removes it.
type step struct {
	Name string  `json:"name"`
	Next *server `json:"next,omitzero"`
}

// take saves a step, and keeps the version that it ends.
func (p *plan) take(tx *catalog.Tx, tenant string, each step) {
	id := scoped(tenant, each.Name)
	old, found := servers.Get(tx.Snapshot(), id)
	if found {
		formerServers.Put(tx, formerID(tenant, p.Mark.AtMs, old.version()), *p.ended(old, each.Next))
	}
	if each.Next == nil {
		servers.Delete(tx, id)
	} else {
		servers.Put(tx, id, *each.Next)
		storeList(tx, tenant, old, each.Next)
	}
}

// weight is how many servers a step counts for in its part.
func (each step) weight(snapshot *catalog.Snapshot, tenant string) int {
	old, _ := servers.Get(snapshot, scoped(tenant, each.Name))
	return 1 + longBytes(old, each.Next)/longBytesInServer
}

// isShort reports whether one part holds the plan.
func (p *plan) isShort(snapshot *catalog.Snapshot, tenant string) bool {
	taken := 0
	for _, each := range p.Steps {
		if taken >= partSize {
			return false
		}
		taken += each.weight(snapshot, tenant)
	}
	return true
}

// ended returns a version as it is kept once the plan has replaced it with next, which may be nil.
func (p *plan) ended(old, next *server) *server {
	former := *old
	former.Ended = p.Mark
	if next == nil || next.Stamp != old.Stamp {
		former.UntilMs = p.NowMs
	}
	return &former
}

func (p *plan) hasTaken(snapshot *catalog.Snapshot, tenant string, each step) bool {
	now, found := servers.Get(snapshot, scoped(tenant, each.Name))
	return found && now.Began == p.Mark || !found && each.Next == nil
}

// save saves the plan: in one part if it is short, and otherwise so that it will be finished.
func (p *plan) save(tx *catalog.Tx, tenant string) error {
	if p.isShort(tx.Snapshot(), tenant) {
		for _, each := range p.Steps {
			p.take(tx, tenant, each)
		}
		return nil
	}
	// A coordinator that starts reads servers by name, and their values lie by revision.
	slices.SortStableFunc(p.Steps, func(a, b step) int { return strings.Compare(a.Name, b.Name) })
	p.By = tx.Actor()
	whole, err := pack(p)
	plans.Put(tx, tenant, whole)
	unfinished.Put(tx, tenant, p.Mark)
	tx.Decide()
	p.finish(tx, tenant)
	return err
}

// finish takes the steps that are left.
func (p *plan) finish(tx *catalog.Tx, tenant string) {
	taken := partSize
	for _, each := range p.Steps {
		if p.hasTaken(tx.Snapshot(), tenant, each) {
			continue
		}
		if taken >= partSize {
			if taken = 0; tx.Writes() {
				watchers.Put(tx, tenant, struct{}{})
				tx.Cut()
			}
		}
		taken += each.weight(tx.Snapshot(), tenant)
		p.take(tx, tenant, each)
	}
	plans.Delete(tx, tenant)
	unfinished.Delete(tx, tenant)
	savings.PutAtLast(tx, func(nowMs int64) (string, saving) {
		done := saving{p.Mark, max(nowMs, p.Mark.AtMs)}
		return savingID(tenant, done), done
	})
}

// finishStored finishes the tenant's saved plan, if it has one.
func finishStored(tx *catalog.Tx, tenant string) error {
	watchers.Read(tx, tenant)
	kept, found := plans.Read(tx, tenant)
	if !found {
		return nil
	}
	p, err := kept.unpack()
	if err != nil {
		return err
	}
	tx.By(p.By)
	tx.Resume()
	scaleAllowance(tx, tenant, len(p.Steps))
	p.finish(tx, tenant)
	watchers.Put(tx, tenant, struct{}{})
	return nil
}

// finisher finishes the plans that have made no headway since its last tick. It belongs to one goroutine.
type finisher struct {
	*Service
	seen map[string]uint64 // the revision of each tenant's servers
}

func (f *finisher) tick(ctx context.Context) (err error) {
	seen := map[string]uint64{}
	for tenant := range unfinished.All(f.Catalog.Snapshot(), "") {
		if seen[tenant] = watchers.RevisionOf(f.Catalog.Snapshot(), tenant); seen[tenant] != f.seen[tenant] {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		err = errors.Join(err, f.Catalog.UpdateFor(ctx, tenant, func(tx *catalog.Tx) error {
			if watchers.RevisionOf(tx.Snapshot(), tenant) != seen[tenant] {
				return nil // Another has taken it up.
			}
			return finishStored(tx, tenant)
		}))
		cancel()
	}
	f.seen = seen
	return err
}

// syncWhole returns a current snapshot in which no list of the tenant's is half saved.
func (s *Service) syncWhole(ctx context.Context, tenant string) (*catalog.Snapshot, error) {
	for {
		snapshot, err := s.Catalog.Sync(ctx)
		if err != nil || unfinished.RevisionOf(snapshot, tenant) == 0 {
			return snapshot, err
		}
		if sleep.For(ctx, planPoll) != nil {
			return nil, errUnfinished
		}
	}
}

package watch

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// Progress is stored for each statement that ends now, each day, and after storeAfter verdicts or storeAfterEach for each
// server, whichever is more, or after storeAfterEdits. A coordinator that starts, or goes back, reads no more than that.
const (
	storeAfter      = 10_000
	storeAfterEach  = 5
	storeAfterEdits = 200
)

// All are kept by tenant.
var (
	// Each stored progress continues the last, and only what is stored is signed. So nothing that is signed can change.
	storedProgress = catalog.NewBulk[stored]("fleetprogress").Unlisted()
	// seals are written with it, and tell every coordinator to go on from there. 0.2.0 wrote an empty one, at erasures only.
	seals = catalog.NewKind[seal]("fleeterasure").Unlisted()
)

// errOvertaken says that a follower must begin again from the stored progress.
var errOvertaken = errors.New("another coordinator has stored its progress meanwhile")

type stored struct {
	// Only 0.2.0 reads Place and SettledMs, which keep it from storing an older progress during an upgrade.
	Place     place            `json:"place"`
	SettledMs int64            `json:"settled_ms"`
	Progress  packed[progress] `json:"progress"`
}

func (p *progress) stored() (stored, error) {
	whole, err := pack(p)
	return stored{place{p.Seq, p.Today.FromMs}, p.SettledMs, whole}, err
}

type place struct {
	Seq       uint64 `json:"seq"`
	DayFromMs int64  `json:"day_from_ms"`
}

// seal names a stored progress, and says how far it had come.
type seal struct {
	ID        string `json:"id"`
	Seq       uint64 `json:"seq"`
	Edit      uint64 `json:"edit"`
	SettledMs int64  `json:"settled_ms"`
}

func sealOf(snapshot *catalog.Snapshot, tenant string) seal {
	if last, found := seals.Get(snapshot, tenant); found {
		return *last
	}
	return seal{}
}

// resume brings f's timeline up to the snapshot. It first goes back to the stored progress, unless f holds just what
// reading on from there would give. So what a coordinator says does not depend on when it has looked before.
func (s *Service) resume(ctx context.Context, snapshot *catalog.Snapshot, tenant string, f *follower, head ledger.Head, record *outages) error {
	sound := f.Today.FromMs != 0 && f.timeline != nil && f.seal == sealOf(snapshot, tenant) && !f.redrawn(snapshot, tenant) &&
		slices.Equal(f.assumed, record.until(f.LatestMs))
	if sound && f.Seq > head.Expired {
		page, err := s.Ledger.Read(ctx, ledger.Query{Tenant: tenant, After: f.Seq - 1, Limit: 1})
		if err != nil {
			return err
		}
		sound = len(page.Saved) == 1 && page.Saved[0].Seq == f.Seq
	}
	// A tenant with no servers has no revision, and may have had some in between.
	revision := watchers.RevisionOf(snapshot, tenant)
	if sound && revision == f.revision && revision != 0 && f.last == lastEdit(snapshot, tenant) {
		return nil
	}
	for ; ; sound = false {
		if !sound {
			if err := s.load(ctx, snapshot, tenant, f, head); err != nil {
				return err
			}
		}
		next, err := s.timelineOf(ctx, snapshot, tenant, &f.progress, head.TimeMs)
		if err != nil {
			return err
		}
		if passed := len(next.edits) > 0 && next.edits[0].Seq < f.Seq; !sound || next.continues && !passed {
			f.timeline, f.revision = next, revision
			return nil
		}
	}
}

// load takes up the stored progress.
func (s *Service) load(ctx context.Context, snapshot *catalog.Snapshot, tenant string, f *follower, head ledger.Head) error {
	if err := s.migrateProgress(ctx, tenant, head.TimeMs); err != nil {
		return err
	}
	next := new(progress)
	kept, found, err := storedProgress.Get(ctx, s.Catalog, tenant)
	if found {
		next, err = kept.Progress.unpack()
	}
	if err != nil {
		return err
	}
	if f.progress, f.timeline, f.seal = *next, nil, sealOf(snapshot, tenant); f.Memories == nil {
		f.Memories = map[string]*memory{}
	}
	if f.Seq > head.Seq || f.Edit.Number > lastEdit(snapshot, tenant).Number {
		return errOvertaken
	}
	return nil
}

// dueToStore reports whether the stored progress is far behind.
func (f *follower) dueToStore() bool {
	return f.Seq >= f.seal.Seq+uint64(max(storeAfter, storeAfterEach*len(f.Memories))) || f.Edit.Number >= f.seal.Edit+storeAfterEdits
}

// store saves the tenant's progress, in one step with any day that it has just ended. The caller has the follower's turn.
func (s *Service) store(ctx context.Context, tenant string, ended *day) (kept stored, err error) {
	f := s.follower(tenant)
	defer func() {
		if err != nil {
			f.progress = progress{} // It is closed, and might be taken for stored.
		}
	}()
	idle := len(f.enrolments)+len(f.ended)+len(f.edits)+len(f.Today.Accounts) == 0
	if idle { // Nobody follows the tenant after this.
		if err := s.dropErased(ctx, tenant, &f.progress); err != nil {
			return kept, err
		}
	}
	if kept, err = f.stored(); err != nil {
		return kept, err
	}
	next := seal{rand.Text(), f.Seq, f.Edit.Number, f.SettledMs}
	err = s.Catalog.Update(ctx, func(tx *catalog.Tx) (err error) {
		if last, _ := seals.Read(tx, tenant); last != f.seal {
			return errOvertaken
		}
		if ended != nil {
			err = ended.put(tx, tenant)
		}
		if idle && f.revision == watchers.RevisionOf(tx.Snapshot(), tenant) {
			watchers.Read(tx, tenant)
			watchers.Delete(tx, tenant)
		}
		storedProgress.Put(tx, tenant, kept)
		seals.Put(tx, tenant, next)
		return err
	})
	f.seal = next
	return kept, err
}

// storeUntil closes the fold at a time, and saves it.
func (s *Service) storeUntil(ctx context.Context, tenant string, f *fold, toMs int64) (stored, error) {
	f.close(toMs)
	return s.store(ctx, tenant, nil)
}

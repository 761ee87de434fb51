package watch

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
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

// errOvertaken says that a follower must look at the ledger again.
var errOvertaken = errors.New("another coordinator has stored its progress meanwhile")

var dropsLegacy = version.Since(version.V2, "servers' states that wrong clocks cannot disturb")

// stored has a progress as Fold, as Legacy, or as both. Releases up to 0.5.1 read and write only the second.
type stored struct {
	// Only 0.2.0 reads Place and SettledMs, which keep it from storing an older progress during an upgrade.
	Place     place                  `json:"place"`
	SettledMs int64                  `json:"settled_ms"`
	Fold      packed[progress]       `json:"fold,omitzero"`
	Legacy    packed[legacyProgress] `json:"progress,omitzero"`
}

func (f *fold) stored() (kept stored, err error) {
	kept = stored{Place: place{f.Seq, f.Today.FromMs}, SettledMs: f.SettledMs}
	if !dropsLegacy.On(f.snapshot.Version()) {
		f.enrolled() // This gives each memory its terms.
		if kept.Legacy, err = pack(f.legacy(f.excuser)); err != nil {
			return kept, err
		}
	}
	kept.Fold, err = pack(f.progress)
	return kept, err
}

// today returns the day that it had reached.
func (kept *stored) today() (*day, error) {
	type onlyToday struct {
		Today day `json:"today"`
	}
	whole := packed[onlyToday](kept.Fold)
	if whole.Zstd == nil {
		whole = packed[onlyToday](kept.Legacy)
	}
	p, err := whole.unpack()
	if err != nil {
		return nil, err
	}
	return &p.Today, nil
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
func (s *Service) resume(ctx context.Context, f *follower, at *fold, head ledger.Head) error {
	snapshot, tenant := at.snapshot, at.tenant
	sound := f.Today.FromMs != 0 && f.timeline != nil && f.seal == sealOf(snapshot, tenant) && !f.redrawn(snapshot, tenant) &&
		slices.Equal(f.assumed, at.assumed())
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
			if err := s.load(ctx, f, at, head); err != nil {
				return err
			}
		}
		next, err := s.timelineOf(ctx, snapshot, tenant, &f.progress, at.nowMs)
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
func (s *Service) load(ctx context.Context, f *follower, at *fold, head ledger.Head) error {
	if err := s.migrateProgress(ctx, at.tenant, at.nowMs); err != nil {
		return err
	}
	kept, _, err := storedProgress.Get(ctx, s.Catalog, at.tenant)
	if err != nil {
		return err
	}
	next := new(progress)
	switch {
	case kept.Fold.Zstd != nil:
		next, err = kept.Fold.unpack()
	case kept.Legacy.Zstd != nil:
		next, err = s.migrateLegacy(ctx, at, kept.Legacy)
	}
	if err != nil {
		return err
	}
	if next.Memories == nil {
		next.Memories = map[string]*state.Server{}
	}
	f.progress, f.timeline, f.seal = *next, nil, sealOf(at.snapshot, at.tenant)
	if f.Seq > head.Seq || f.Edit.Number > lastEdit(at.snapshot, at.tenant).Number {
		return errOvertaken
	}
	return nil
}

// dueToStore reports whether the stored progress is far behind.
func (f *follower) dueToStore() bool {
	return f.Seq >= f.seal.Seq+uint64(max(storeAfter, storeAfterEach*len(f.Memories))) || f.Edit.Number >= f.seal.Edit+storeAfterEdits
}

// store saves the tenant's progress, in one step with any day that it has just ended. The caller has the follower's turn.
func (s *Service) store(ctx context.Context, folded *fold, ended *day) (kept stored, err error) {
	tenant := folded.tenant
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
	if kept, err = folded.stored(); err != nil {
		return kept, err
	}
	next := seal{rand.Text(), f.Seq, f.Edit.Number, f.SettledMs}
	err = s.Catalog.Update(ctx, func(tx *catalog.Tx) (err error) {
		if last, _ := seals.Read(tx, tenant); last != f.seal {
			return errOvertaken
		}
		if ended != nil {
			err = ended.put(tx, folded.calendar.pageAt(ended.FromMs).id(tenant))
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

// storeUntilNow closes the fold at its head, and saves it.
func (s *Service) storeUntilNow(ctx context.Context, f *fold) (stored, error) {
	f.close(f.nowMs)
	return s.store(ctx, f, nil)
}

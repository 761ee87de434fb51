package fleet

import (
	"context"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// Progress is stored each day, and after storeAfter verdicts or storeAfterEach for each server, whichever is more. A
// coordinator that starts reads no more than that.
const (
	storeAfter     = 10_000
	storeAfterEach = 5
)

// Both are kept by tenant. 0.1.1 stored the second, which is read until there is a first.
var (
	storedProgress = catalog.NewBulk[stored]("fleetprogress")
	firstProgress  = catalog.NewBulk[progress]("fleetcheckpoint")
)

type stored struct {
	Place     place            `json:"place"`
	SettledMs int64            `json:"settled_ms"`
	Progress  packed[progress] `json:"progress"`
}

func (p *progress) put(tx *catalog.Tx, tenant string) error {
	all, err := pack(p)
	storedProgress.Put(tx, tenant, stored{p.place(), p.SettledMs, all})
	return err
}

// place is how far some progress has come.
type place struct {
	Seq       uint64 `json:"seq"`
	DayFromMs int64  `json:"day_from_ms"`
}

func (p *progress) place() place { return place{p.Seq, p.Today.FromMs} }

func (p *progress) wellPast(last place) bool {
	return p.Today.FromMs > last.DayFromMs || p.Seq >= last.Seq+uint64(max(storeAfter, storeAfterEach*len(p.Memories)))
}

// resume goes back to the stored progress if the ledger was restored and has lost verdicts that f
// holds, and forward to it if f is far behind. It also goes to it after a server's erasure.
func (s *Service) resume(ctx context.Context, snapshot *catalog.Snapshot, tenant string, f *follower, head ledger.Head) error {
	sound := f.Today.FromMs != 0
	if f.Seq > head.Expired {
		page, err := s.Ledger.Read(ctx, ledger.Query{Tenant: tenant, After: f.Seq - 1, Limit: 1})
		if err != nil {
			return err
		}
		sound = len(page.Saved) == 1 && page.Saved[0].Seq == f.Seq
	}
	erasure := erasures.RevisionOf(snapshot, tenant)
	if sound = sound && erasure == f.erasure; sound && head.Seq < f.Seq+storeAfter {
		return nil
	}
	last, found, err := storedProgress.Get(ctx, s.Catalog, tenant)
	if f.stored = last.Place; err != nil || sound && last.Place.Seq <= f.Seq {
		return err
	}
	next := new(progress)
	if found {
		next, err = last.Progress.unpack()
	} else {
		*next, _, err = firstProgress.Get(ctx, s.Catalog, tenant)
	}
	if err != nil {
		return err
	}
	if f.progress, f.enrolments, f.erasure = *next, nil, erasure; f.Memories == nil {
		f.Memories = map[string]*memory{}
	}
	return nil
}

// store saves the progress if the last that was saved is far enough behind.
func (s *Service) store(ctx context.Context, tenant string, f *follower) error {
	if !f.wellPast(f.stored) {
		return nil
	}
	return s.updateUnlessErased(ctx, tenant, func(tx *catalog.Tx) error {
		last, _ := storedProgress.Read(tx, tenant)
		if f.stored = last.Place; !f.wellPast(last.Place) || f.Seq < last.Place.Seq {
			return nil
		}
		f.stored = f.place()
		if f.revision == fleets.RevisionOf(tx.Snapshot(), tenant) && f.allEnded() {
			fleets.Read(tx, tenant)
			fleets.Delete(tx, tenant)
		}
		return f.put(tx, tenant)
	})
}

// allEnded reports whether the tenant has had no server today.
func (f *follower) allEnded() bool {
	for _, s := range f.enrolments {
		if s.UntilMs == 0 || s.UntilMs > f.Today.FromMs {
			return false
		}
	}
	return true
}

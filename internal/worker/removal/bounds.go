package removal

import (
	"context"
	"time"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

var errNoDate = web.Unavailable("too few verifiers are up to confirm the date")

// now returns the earliest of the ledger's time, the verifiers' and this machine's. Nothing undoes a removal, and
// replicas and coordinators may share a source of time, so it needs the verifiers'.
func (s *Service) now() (time.Time, error) {
	dateMs := s.DateMs()
	if dateMs == 0 {
		return time.Time{}, errNoDate
	}
	return time.UnixMilli(min(s.Ledger.NowMs(), dateMs, time.Now().UnixMilli())).UTC(), nil
}

// A bound divides a tenant's verdicts into those that were surely saved before some time, and the rest.
type bound struct {
	// last has the number and chain of the last numbered one before it, or is zero.
	last ledger.Saved
	// keptFromMs divides those that are set aside.
	keptFromMs int64
}

// boundAt ends before the first verdict that is dated from a time on, or that a wrong clock may have dated earlier.
func (s *Service) boundAt(ctx context.Context, tenant string, head ledger.Head, before time.Time) (bound, error) {
	snapshot, err := s.Catalog.Sync(ctx) // It is read after the head, so it has the days of all verdicts up to that.
	if err != nil {
		return bound{}, err
	}
	b := bound{keptFromMs: max(before.UnixMilli(), 1)}
	young := []ledger.Query{{Tenant: tenant, FromMs: b.keptFromMs}}
	for _, misdated := range catalog.MisdatedDays.All(snapshot, "") {
		if fromMs := max(misdated.Day.UnixMilli(), 1); misdated.Day.Before(before) && !misdated.SavedBy.Before(before) {
			young = append(young, ledger.Query{Tenant: tenant, FromMs: fromMs, ToMs: misdated.Day.Add(day).UnixMilli()})
			b.keptFromMs = min(b.keptFromMs, fromMs)
		}
	}
	kept := head.Seq + 1
	for _, query := range young {
		found, err := first(ctx, s.Ledger.Read, query)
		if err != nil {
			return b, err
		} else if found.Seq != 0 {
			kept = min(kept, found.Seq)
		}
	}
	if b.last = (ledger.Saved{Seq: head.Seq, Chain: head.Chain}); kept <= head.Seq {
		b.last, err = first(ctx, s.Ledger.Latest, ledger.Query{Tenant: tenant, After: kept})
	}
	return b, err
}

// first returns the first verdict that a query selects, or the zero value.
func first(ctx context.Context, read func(context.Context, ledger.Query) (ledger.Page, error), query ledger.Query) (ledger.Saved, error) {
	for query.Limit = 1; ; {
		page, err := read(ctx, query)
		if len(page.Saved) > 0 {
			return page.Saved[0], err
		} else if query.After = page.Next; err != nil || !page.More {
			return ledger.Saved{}, err
		}
	}
}

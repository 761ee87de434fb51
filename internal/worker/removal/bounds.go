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

// boundAtLeastAge counts the age in time that was measured, as retention does.
func (s *Service) boundAtLeastAge(ctx context.Context, tenant string, head ledger.Head, age time.Duration, now time.Time) (bound, error) {
	snapshot, err := s.Catalog.Sync(ctx) // It has any leap by which the date came to now.
	if err != nil {
		return bound{}, err
	}
	return s.boundAt(ctx, tenant, head, age, time.UnixMilli(snapshot.Timeline().DateAtAge(age, now.UnixMilli())))
}

// boundAt ends before the first verdict that may be younger than an age, and may have been saved from a date on.
func (s *Service) boundAt(ctx context.Context, tenant string, head ledger.Head, age time.Duration, before time.Time) (bound, error) {
	snapshot, err := s.Catalog.Sync(ctx) // It is read after the head, so it has the days of all verdicts up to that.
	if err != nil {
		return bound{}, err
	}
	b := bound{keptFromMs: max(before.UnixMilli(), 1)}
	oldMs := b.keptFromMs
	futureMs := max(s.Ledger.NowMs(), time.Now().UnixMilli(), oldMs) + catalog.MisdatedBy.Milliseconds()
	// Up to here, verdicts are old by the time that has been measured since, even if a wrong clock dated them later.
	old := snapshot.Timeline().OlderThan(tenant, age, s.Catalog.SteadyMs())
	young := []ledger.Query{{Tenant: tenant, After: old, FromMs: oldMs, ToMs: futureMs}}
	for _, misdated := range catalog.MisdatedDays.All(snapshot, "") {
		if fromMs := max(misdated.Day.UnixMilli(), 1); misdated.Day.Before(before) && !misdated.SavedBy.Before(before) {
			young = append(young, ledger.Query{Tenant: tenant, After: old, FromMs: fromMs, ToMs: misdated.Day.Add(day).UnixMilli()})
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
	if kept, err = s.keptAhead(ctx, tenant, old, kept, oldMs, futureMs); err != nil {
		return b, err
	}
	if b.last = (ledger.Saved{Seq: head.Seq, Chain: head.Chain}); kept <= head.Seq {
		b.last, err = first(ctx, s.Ledger.Latest, ledger.Query{Tenant: tenant, After: kept})
	}
	return b, err
}

// keptAhead lowers kept to the first verdict after a number that is dated in the future, unless one from before oldMs lies between the two.
// Whichever clock was wrong, that one is old enough by the clock that still runs, and so are all before it. Once the date
// has come it is believed, since it may be the later verdict that a slow clock dated.
func (s *Service) keptAhead(ctx context.Context, tenant string, after, kept uint64, oldMs, futureMs int64) (uint64, error) {
	for {
		ahead, err := first(ctx, s.Ledger.Read, ledger.Query{Tenant: tenant, After: after, FromMs: futureMs})
		if err != nil || ahead.Seq == 0 || ahead.Seq >= kept {
			return kept, err
		}
		old, err := first(ctx, s.Ledger.Read, ledger.Query{Tenant: tenant, After: ahead.Seq, ToMs: oldMs})
		if err != nil || old.Seq == 0 || old.Seq >= kept {
			return ahead.Seq, err
		}
		after = old.Seq
	}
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

package removal

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

const (
	day = 24 * time.Hour
	// lookEvery is how soon after midnight, or after a failure, a coordinator looks for verdicts that have expired.
	lookEvery = time.Minute
)

// Run ends the retention of verdicts as their tenants' periods pass, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	done := map[string]time.Time{}
	for sleep.For(ctx, lookEvery/2+rand.N(lookEvery)) == nil {
		snapshot := s.Catalog.Snapshot()
		// Revisions go on from the time of a restore or a force, in microseconds.
		restored := time.UnixMicro(int64(catalog.Tenants.Revision(snapshot)))
		for name, tenant := range catalog.Tenants.All(snapshot, "") {
			before := cutOff(tenant, restored, time.UnixMilli(s.Ledger.NowMs()), time.Now())
			if before.IsZero() || before.Equal(done[name]) {
				continue
			}
			if err := s.expire(ctx, name, *tenant, before); err == nil {
				done[name] = before
			} else if ctx.Err() == nil && !errors.Is(err, errHeld) {
				s.Log.Warn("cannot end the retention of old verdicts", "tenant", name, "error", err)
			}
		}
	}
}

// cutOff returns the midnight before which a tenant's verdicts have expired, or zero if none may. Nothing
// undoes an expiry, so it takes the earlier of two clocks, and leaves a day to correct a period that is new,
// or that a restore has brought back.
func cutOff(tenant *catalog.Tenant, restored, ledgerTime, wallTime time.Time) time.Time {
	now := earlier(ledgerTime, wallTime)
	if tenant.RetentionDays == 0 || now.Sub(tenant.RetentionSet) < day || now.Sub(restored) < day {
		return time.Time{}
	}
	return now.Truncate(day).AddDate(0, 0, -int(tenant.RetentionDays))
}

func earlier(ledgerTime, wallTime time.Time) time.Time {
	return time.UnixMilli(min(ledgerTime.UnixMilli(), wallTime.UnixMilli())).UTC()
}

var errHeld = errors.New("the tenant has a hold")

// expire removes the start of a tenant's log, up to its first verdict that is not from before the cut-off.
func (s *Service) expire(ctx context.Context, name string, tenant catalog.Tenant, before time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	head, err := s.Ledger.Head(ctx, name)
	if err != nil {
		return err
	}
	last, err := s.lastBefore(ctx, name, head, before)
	if err != nil || last.Seq <= head.Expired {
		return err
	}
	expiry := ledger.Removal{ID: before.Format(time.DateOnly), Tenant: name, After: head.Expired, UpTo: last.Seq, Chain: last.Chain, AtMs: s.Ledger.NowMs()}
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if _, held := firstHold(tx, name, name+"/"); held {
			return errHeld // Only the start of a log can expire, and the subject may be there.
		}
		current, _ := catalog.Tenants.Read(tx, name)
		if _, made := removals.Read(tx, expiry.Name()); !made && current.RetentionDays == tenant.RetentionDays {
			removals.Put(tx, expiry.Name(), expiry)
		}
		return nil
	})
}

// lastBefore returns the number and chain of the verdict before a tenant's first that is not from before a time, or the zero value.
func (s *Service) lastBefore(ctx context.Context, tenant string, head ledger.Head, before time.Time) (ledger.Saved, error) {
	kept, err := first(ctx, s.Ledger.Read, ledger.Query{Tenant: tenant, FromMs: max(before.UnixMilli(), 1)})
	if err != nil || kept.Seq == 0 {
		return ledger.Saved{Seq: head.Seq, Chain: head.Chain}, err
	}
	return first(ctx, s.Ledger.Latest, ledger.Query{Tenant: tenant, After: kept.Seq})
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

package removal

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

const (
	day = 24 * time.Hour
	// lookEvery is how soon after midnight, or after a failure, a coordinator looks for verdicts that have expired.
	lookEvery = time.Minute
)

// Run ends the retention of verdicts as their tenants' periods pass, and redoes what a recovery has lost, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var redoing sync.WaitGroup
	defer redoing.Wait()
	redoing.Go(func() { s.Catalog.KeepRedoing(ctx, s.Log, s.Redo) })
	redoing.Go(func() { catalog.ErasureExpiry.Keep(ctx, s.Catalog) })
	done := map[string]time.Time{}
	for sleep.For(ctx, lookEvery/2+rand.N(lookEvery)) == nil {
		s.expireAll(ctx, done)
	}
}

// expireAll leaves out a tenant whose cut-off is in done, and adds those that it finishes.
func (s *Service) expireAll(ctx context.Context, done map[string]time.Time) {
	now, err := s.now()
	if err == nil && time.UnixMilli(max(s.DateMs(), time.Now().UnixMilli())).Sub(now) <= catalog.MisdatedBy {
		err = s.Catalog.SettleDates(ctx, now)
	}
	snapshot := s.Catalog.Snapshot()
	for name, tenant := range catalog.Tenants.All(snapshot, "") {
		failure, due := err, func(in *catalog.Snapshot) time.Time { return cutOffIn(in, name, now) }
		if before := due(snapshot); err == nil && !before.IsZero() && !before.Equal(done[name]) {
			if failure = s.expire(ctx, name, due); failure == nil {
				done[name] = before
			}
		}
		if failure != nil && tenant.RetentionDays != 0 && ctx.Err() == nil && !errors.Is(failure, errHeld) && !errors.Is(failure, errNotDue) {
			s.Log.Warn("cannot end the retention of old verdicts", "tenant", name, "error", failure)
		}
	}
}

func cutOffIn(snapshot *catalog.Snapshot, name string, now time.Time) time.Time {
	tenant, found := catalog.Tenants.Get(snapshot, name)
	if !found {
		return time.Time{}
	}
	back := snapshot.RetentionRedone(name, now)
	// Revisions go on from the time of a restore or a force, in microseconds.
	if restored := time.UnixMicro(int64(catalog.Tenants.Revision(snapshot))); restored.After(back) {
		back = restored
	}
	byDates := cutOff(tenant, back, now)
	if byDates.IsZero() {
		return byDates
	}
	period := now.Truncate(day).Sub(byDates)
	measuredMs := snapshot.Timeline().DateAtAge(period, now.UnixMilli())
	return time.UnixMilli(min(measuredMs, byDates.UnixMilli())).UTC().Truncate(day)
}

// cutOff returns the midnight before which a tenant's verdicts have expired, or zero if none may. Nothing
// undoes an expiry, so it leaves a day to correct a period that is new, or that a restore or a late list has brought back.
func cutOff(tenant *catalog.Tenant, restored, now time.Time) time.Time {
	if tenant.RetentionDays == 0 || now.Sub(tenant.RetentionSet) < day || now.Sub(restored) < day {
		return time.Time{}
	}
	return now.Truncate(day).AddDate(0, 0, -int(tenant.RetentionDays))
}

var (
	errHeld   = errors.New("the tenant has a hold")
	errNotDue = errors.New("the cut-off has changed")
)

// expire removes the start of a tenant's log, up to its first verdict that is not from before the cut-off.
// It asks for that again as it commits, since the ledger that it has waited for may be a restored one.
func (s *Service) expire(ctx context.Context, name string, due func(*catalog.Snapshot) time.Time) error {
	snapshot := s.Catalog.Snapshot()
	before := due(snapshot)
	if before.IsZero() {
		return errNotDue
	}
	var period time.Duration
	if tenant, found := catalog.Tenants.Get(snapshot, name); found {
		period = time.Duration(tenant.RetentionDays) * day
	}
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	head, err := s.Ledger.Head(ctx, name)
	if err != nil {
		return err
	}
	b, err := s.boundAt(ctx, name, head, period, before)
	if err != nil {
		return err
	}
	if b.last.Seq <= head.Expired {
		if found, err := s.setAsideBefore(ctx, name, b.keptFromMs); !found {
			return err
		}
		b.last = ledger.Saved{Seq: head.Expired, Chain: head.ExpiredChain}
	}
	if s.Count != nil {
		if err := s.Count(ctx, name, b.last.Seq); err != nil {
			return err
		}
	}
	expiry := ledger.Removal{
		ID: before.Format(time.DateOnly), Tenant: name, After: head.Expired, UpTo: b.last.Seq, Chain: b.last.Chain, KeptFromMs: b.keptFromMs, AtMs: s.Ledger.NowMs(),
		MadeIn: head.History(),
	}
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if _, held := firstHold(tx, name, name+"/"); held {
			return errHeld // Only the start of a log can expire, and the subject may be there.
		}
		if catalog.Tenants.Read(tx, name); !due(tx.Snapshot()).Equal(before) {
			return errNotDue
		}
		if _, made := removals.Read(tx, expiry.Name()); !made {
			put(tx, &expiry)
		}
		return nil
	})
}

// setAsideBefore reports whether the tenant has a verdict from before a time that a recovery has set aside.
func (s *Service) setAsideBefore(ctx context.Context, tenant string, timeMs int64) (found bool, _ error) {
	err := s.eachSetAside(ctx, entry.SetAsidePrefix(tenant), func(savedMs int64) bool {
		found = savedMs < timeMs
		return !found
	})
	return found, err
}

// eachSetAside visits the times of the set-aside verdicts under a prefix, until visit returns false.
func (s *Service) eachSetAside(ctx context.Context, prefix string, visit func(timeMs int64) bool) error {
	for keys := (ledger.Range{From: prefix, To: prefix + ledger.LastKey}); keys.From != ""; {
		page, err := s.Ledger.Scan(ctx, keys)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if aside, err := entry.DecodeSetAside(e.Value); err != nil || !visit(aside.TimeMs) {
				return err
			}
		}
		keys.From = page.Next
	}
	return nil
}

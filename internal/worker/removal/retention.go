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
	// Revisions go on from the time of a restore or a force, in microseconds.
	restored := time.UnixMicro(int64(catalog.Tenants.Revision(snapshot)))
	for name, tenant := range catalog.Tenants.All(snapshot, "") {
		failure, back := err, snapshot.RetentionRedone(name, now)
		if restored.After(back) {
			back = restored
		}
		if before := cutOff(tenant, back, now); err == nil && !before.IsZero() && !before.Equal(done[name]) {
			if failure = s.expire(ctx, name, *tenant, before); failure == nil {
				done[name] = before
			}
		}
		if failure != nil && tenant.RetentionDays != 0 && ctx.Err() == nil && !errors.Is(failure, errHeld) {
			s.Log.Warn("cannot end the retention of old verdicts", "tenant", name, "error", failure)
		}
	}
}

// cutOff returns the midnight before which a tenant's verdicts have expired, or zero if none may. Nothing
// undoes an expiry, so it leaves a day to correct a period that is new, or that a restore or a late list has brought back.
func cutOff(tenant *catalog.Tenant, restored, now time.Time) time.Time {
	if tenant.RetentionDays == 0 || now.Sub(tenant.RetentionSet) < day || now.Sub(restored) < day {
		return time.Time{}
	}
	return now.Truncate(day).AddDate(0, 0, -int(tenant.RetentionDays))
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
	b, err := s.boundAt(ctx, name, head, before)
	if err != nil {
		return err
	}
	if b.last.Seq <= head.Expired {
		if due, err := s.setAsideBefore(ctx, name, b.keptFromMs); !due {
			return err
		}
		b.last = ledger.Saved{Seq: head.Expired, Chain: head.ExpiredChain}
	}
	expiry := ledger.Removal{
		ID: before.Format(time.DateOnly), Tenant: name, After: head.Expired, UpTo: b.last.Seq, Chain: b.last.Chain, KeptFromMs: b.keptFromMs, AtMs: s.Ledger.NowMs(),
	}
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

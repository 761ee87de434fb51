package watch

// A restore can bring back a progress from before some verdicts, and then remove those again: it applies every later
// expiry and erasure. StoreProgress counts them first. Where that was not done, as when a list arrives late, their
// absence must raise no alert.

import (
	"context"
	"errors"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/removal"
)

// StoreProgress counts every tenant's verdicts and stores the result. It needs no Checks or Keys, and of the Ledger only Head and Read.
func StoreProgress(ctx context.Context, config Config) error {
	s := New(config)
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	for tenant := range watchers.All(snapshot, "") {
		err = errors.Join(err, s.finishAndStore(ctx, tenant))
	}
	return err
}

// finishAndStore first finishes a list that is half saved, as no coordinator is there to.
func (s *Service) finishAndStore(ctx context.Context, tenant string) error {
	if unfinished.RevisionOf(s.Catalog.Snapshot(), tenant) != 0 {
		if err := s.Catalog.Update(ctx, func(tx *catalog.Tx) error { return finishStored(tx, tenant) }); err != nil {
			return err
		}
	}
	return s.storeNow(ctx, tenant)
}

// skipExpired goes on from the first verdict that is left, or else from now. No day has an account of the time in between.
func (s *Service) skipExpired(ctx context.Context, f *fold, head ledger.Head) error {
	left, err := s.Ledger.Read(ctx, ledger.Query{Tenant: f.tenant, After: head.Expired, Limit: 1})
	if err != nil {
		return err
	}
	untilMs := f.nowMs
	if len(left.Saved) > 0 {
		untilMs = min(untilMs, f.calendar.SteadyOf(f.tenant, left.Saved[0].Seq, left.Saved[0].TimeMs))
	}
	f.close(f.LatestMs)
	markUnread := func(some []*server) { f.sweep(some, func(own *fold, i int) { own.memory(some[i]).Unread(untilMs) }) }
	markUnread(f.enrolled())
	f.Seq = head.Expired
	var ended *day
	if untilMs >= f.todayEndMs() {
		ended = new(f.Today)
		f.Today = f.newDay(untilMs, f.Seq)
		f.close(untilMs)
	}
	for len(f.edits) > 0 && f.edits[0].Seq < head.Expired {
		begun := f.edits[0].begun
		f.applyEdit()
		markUnread(begun)
	}
	f.close(f.LatestMs)
	return s.store(ctx, f, ended) // Another coordinator, at another time, could go on from elsewhere.
}

// erasures has the number up to which each server's verdicts have been erased, if any have.
type erasures map[string]uint64

func (s *Service) erasuresOf(ctx context.Context, f *fold) (erasures, error) {
	upTo, err := removal.ErasedUpTo(ctx, s.Catalog, f.tenant)
	if err != nil {
		return nil, err
	}
	all := erasures{}
	note := func(name string) {
		if seq := upTo(name); seq > f.Seq {
			all[name] = seq
		}
	}
	for name := range f.latest {
		note(name)
	}
	for _, e := range f.edits {
		for _, begun := range e.begun {
			note(begun.Name)
		}
	}
	return all, nil
}

// covering returns the names that a redacted verdict can have had.
func (all erasures) covering(seq uint64) (names []string) {
	for name, upTo := range all {
		if seq <= upTo {
			names = append(names, name)
		}
	}
	return names
}

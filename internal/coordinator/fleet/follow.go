package fleet

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

const (
	followEvery = 2 * time.Second
	followWait  = 10 * time.Second
	// followPause comes between tenants, so that many fleets cost the ledger no more than a hundred do.
	followPause = 20 * time.Millisecond
	// clockSlack covers a coordinator's reckoning of the ledger's time being off, and a change that is slow to be saved.
	clockSlack = time.Minute
)

// follower keeps up with one tenant's verdicts. Its turn guards all but the atomic fields.
type follower struct {
	turn *semaphore.Weighted
	progress
	// stored is the place of the last stored progress that it has seen.
	stored place
	// erasure is the revision of the last erasure of a server that it has taken in.
	erasure uint64
	// enrolments and compareEveryMs are those of a fold, as of a revision of the tenant's servers.
	enrolments     map[string]*server
	compareEveryMs int64
	revision       uint64
	// followed is its Seq, and dayEndMs the end of its day.
	followed atomic.Uint64
	dayEndMs atomic.Int64
}

func (s *Service) follower(tenant string) *follower {
	known, _ := s.followers.LoadOrStore(tenant, &follower{turn: semaphore.NewWeighted(1)})
	return known.(*follower)
}

// follow calls use with the tenant's progress, once that holds every verdict saved before the call and every day that
// has ended is stored. The fold is valid only during use.
func (s *Service) follow(ctx context.Context, tenant string, use func(*fold, ledger.Head) error) error {
	f := s.follower(tenant)
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	for {
		if err := s.followOnce(ctx, tenant, f, use); !errors.Is(err, errErased) {
			return err
		}
	}
}

func (s *Service) followOnce(ctx context.Context, tenant string, f *follower, use func(*fold, ledger.Head) error) error {
	head, err := s.Ledger.Head(ctx, tenant)
	if err != nil {
		return err
	}
	// Read after the head, the catalog has every enrolment that a verdict up to it was made for.
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	if err := s.resume(ctx, snapshot, tenant, f, head); err != nil {
		return err
	}
	if err := s.listEnrolments(ctx, snapshot, tenant, f); err != nil {
		return err
	}
	folding := &fold{&f.progress, snapshot, outagesOf(snapshot, tenant, head.TimeMs), f.enrolments, f.compareEveryMs}
	if err := s.catchUp(ctx, tenant, folding, head); err != nil {
		return err
	}
	if snapshot, err = s.Catalog.Sync(ctx); err != nil {
		return err
	} else if erasures.RevisionOf(snapshot, tenant) != f.erasure {
		return errErased
	}
	f.followed.Store(f.Seq)
	f.dayEndMs.Store(f.Today.endMs())
	return use(folding, head)
}

func (s *Service) listEnrolments(ctx context.Context, snapshot *catalog.Snapshot, tenant string, f *follower) error {
	// A tenant with no servers has no revision, and may have had some in between.
	revision := fleets.RevisionOf(snapshot, tenant)
	if f.enrolments != nil && revision == f.revision && revision != 0 {
		return nil
	}
	all := map[string]*server{}
	keep := func(_ string, enrolled *server) { all[enrolled.Stamp] = enrolled }
	if f.Seq == 0 || f.SettledMs != 0 {
		if err := s.eachFormer(ctx, tenant, f.SettledMs-clockSlack.Milliseconds(), keep); err != nil {
			return err
		}
	}
	for id, enrolled := range servers.All(snapshot, scoped(tenant, "")) {
		if all[enrolled.Stamp] == nil { // or it has ended since the snapshot
			keep(id, enrolled)
		}
	}
	f.enrolments, f.compareEveryMs, f.revision = all, compareEvery(all).Milliseconds(), revision
	return nil
}

func (s *Service) catchUp(ctx context.Context, tenant string, f *fold, head ledger.Head) error {
	fromMs, toMs := head.TimeMs, int64(0)
	for _, enrolled := range f.enrolments {
		if fromMs, toMs = min(fromMs, enrolled.SinceMs), max(toMs, enrolled.UntilMs); enrolled.UntilMs == 0 {
			toMs = math.MaxInt64 // not the head's time, which clocks that were set back can put before a verdict's
		}
	}
	if f.Today.FromMs == 0 {
		if len(f.enrolments) == 0 {
			return nil
		}
		// The progress that 0.1.1 stored has no accounts, so they begin now.
		if f.Today = newDay(fromMs, f.Seq); f.Seq != 0 {
			f.Today.FromMs = head.TimeMs
		}
		f.SettledMs = f.Today.FromMs
	}
	if f.Seq < head.Seq && toMs != 0 {
		query := ledger.Query{Tenant: tenant, After: f.Seq, FromMs: fromMs - clockSlack.Milliseconds(), ToMs: toMs}
		err := s.read(ctx, query, func(saved ledger.Saved, rec *record.Record) (more bool, err error) {
			if saved.Seq > head.Seq {
				return false, nil
			}
			if err := s.endDays(ctx, tenant, f, saved.TimeMs); err != nil {
				return false, err
			}
			if err := f.add(saved, rec); err != nil {
				return false, err
			}
			f.Seq = saved.Seq
			return saved.Seq < head.Seq, nil
		})
		if err != nil {
			return err
		}
	}
	f.Seq = head.Seq
	return s.endDays(ctx, tenant, f, head.TimeMs)
}

// endDays stores each day that ended by a time, unless another coordinator has.
func (s *Service) endDays(ctx context.Context, tenant string, f *fold, nowMs int64) error {
	for ; f.Today.endMs() <= nowMs; f.beginDay() {
		ended := f.until(f.Today.endMs())
		if len(ended.Accounts) == 0 {
			continue
		}
		stored, err := pack(ended)
		if err != nil {
			return err
		}
		id := dayID(tenant, ended.FromMs)
		err = s.updateUnlessErased(ctx, tenant, func(tx *catalog.Tx) error {
			if _, known := days.Read(tx, id); !known {
				days.Put(tx, id, stored)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// read calls take with each verdict that the query selects, for as long as it wants more. A redacted one has no record.
func (s *Service) read(ctx context.Context, query ledger.Query, take func(ledger.Saved, *record.Record) (more bool, err error)) error {
	for {
		page, err := s.Ledger.Read(ctx, query)
		if err != nil {
			return err
		}
		for _, saved := range page.Saved {
			var rec *record.Record
			if !redaction.Is(saved.Body) {
				if rec, err = verdict.Decode(saved); err != nil {
					return err
				}
			}
			if more, err := take(saved, rec); err != nil || !more {
				return err
			}
		}
		if query.After = page.Next; !page.More {
			return nil
		}
	}
}

// followAll keeps every fleet's progress current, so that a question about it finds little to read.
func (s *Service) followAll(ctx context.Context) (err error) {
	for tenant := range fleets.All(s.Catalog.Snapshot(), "") {
		if err = errors.Join(err, s.keepUp(ctx, tenant)); sleep.For(ctx, followPause) != nil {
			break
		}
	}
	return err
}

// keepUp follows a tenant's new verdicts in its turn. If the tenant is busy, it leaves them for next time.
func (s *Service) keepUp(ctx context.Context, tenant string) error {
	ctx, cancel := context.WithTimeout(ctx, followWait)
	defer cancel()
	f := s.follower(tenant)
	if head, err := s.Ledger.Head(ctx, tenant); err != nil || head.Seq == f.followed.Load() && head.TimeMs < f.dayEndMs.Load() {
		return err
	}
	queueing, cancel := context.WithTimeout(ctx, followEvery)
	defer cancel()
	end, err := s.turns.Take(queueing, tenant)
	if err != nil {
		return ctx.Err()
	}
	defer end()
	return s.follow(ctx, tenant, func(*fold, ledger.Head) error { return s.store(ctx, tenant, f) })
}

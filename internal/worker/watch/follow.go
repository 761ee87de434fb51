package watch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

const (
	followEvery = 2 * time.Second
	followWait  = 10 * time.Second
	// followPause comes between tenants, so that many cost the ledger no more than a hundred do.
	followPause = 20 * time.Millisecond
	// clockSlack covers a coordinator's reckoning of the ledger's time being off, and a change that is slow to be saved.
	clockSlack = time.Minute
)

// follower keeps up with one tenant's verdicts. Its turn guards all but the atomic fields.
type follower struct {
	turn *semaphore.Weighted
	progress
	// seal is that of the stored progress which it continues.
	seal seal
	// The timeline is as of a revision of the tenant's servers.
	*timeline
	revision uint64
	// assumed are the outages by which its time has been counted.
	assumed []outage
	// statements bounds how much its statements store, in servers.
	statements *rate.Limiter
	// followed is its Seq, and dayEndMs the end of its day.
	followed atomic.Uint64
	dayEndMs atomic.Int64
}

func (s *Service) follower(tenant string) *follower {
	known, _ := s.followers.LoadOrStore(tenant, &follower{turn: semaphore.NewWeighted(1), statements: rate.NewLimiter(storedEachSecond, storedAtOnce)})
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
		if err := s.followOnce(ctx, tenant, f, use); !errors.Is(err, errOvertaken) {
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
	snapshot, err := s.syncWhole(ctx, tenant)
	if err != nil {
		return err
	}
	record := outagesOf(snapshot, tenant, head.TimeMs)
	if err := s.resume(ctx, snapshot, tenant, f, head, record); err != nil {
		return err
	}
	folding := &fold{progress: &f.progress, timeline: f.timeline, snapshot: snapshot, record: record, outages: record}
	defer func() { f.assumed = record.until(f.LatestMs) }()
	if err := s.catchUp(ctx, tenant, folding, head); err != nil {
		return err
	}
	f.followed.Store(f.Seq)
	f.dayEndMs.Store(f.Today.endMs())
	return use(folding, head)
}

func (s *Service) catchUp(ctx context.Context, tenant string, f *fold, head ledger.Head) error {
	query, first := ledger.Query{Tenant: tenant}, f.Today.FromMs == 0
	if first && len(f.enrolments)+len(f.edits) == 0 {
		return nil
	}
	if first {
		if f.Today = newDay(f.firstMs(head.TimeMs), 0); len(f.enrolments) > 0 {
			query.FromMs = f.Today.FromMs - clockSlack.Milliseconds()
		}
		f.SettledMs = f.Today.FromMs
	}
	if len(f.enrolments)+len(f.ended) == 0 { // No verdict counts before the next edit.
		nextSeq := head.Seq
		if len(f.edits) > 0 {
			nextSeq = min(nextSeq, f.edits[0].Seq)
		}
		if f.Seq = max(f.Seq, nextSeq); first {
			f.Today.After = f.Seq
		}
	}
	if query.After = f.Seq; f.Seq < head.Seq {
		err := s.read(ctx, query, func(saved ledger.Saved, rec *record.Record) (more bool, err error) {
			if saved.Seq > head.Seq {
				return false, nil
			}
			if err := s.reach(ctx, tenant, f, saved.Seq-1, saved.TimeMs); err != nil {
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
	return s.reach(ctx, tenant, f, head.Seq, head.TimeMs)
}

// reach takes in the edits that were made before any verdict after seq, and ends the days that ended by a time.
func (s *Service) reach(ctx context.Context, tenant string, f *fold, seq uint64, nowMs int64) error {
	for len(f.edits) > 0 && f.edits[0].Seq <= seq {
		if err := s.endDays(ctx, tenant, f, f.edits[0].AtMs); err != nil {
			return err
		}
		f.applyEdit()
	}
	return s.endDays(ctx, tenant, f, nowMs)
}

// endDays stores each day that ended by a time. Of several without servers, it stores only that the last has ended.
func (s *Service) endDays(ctx context.Context, tenant string, f *fold, nowMs int64) error {
	if f.outages = f.record.at(max(nowMs, f.LatestMs)); f.Today.endMs() <= nowMs {
		if err := s.dropErased(ctx, tenant, f.progress); err != nil {
			return err
		}
	}
	for f.Today.endMs() <= nowMs {
		f.close(f.Today.endMs())
		ended := f.Today
		if f.Today = newDay(ended.ToMs, f.Seq); len(ended.Accounts) == 0 && f.Today.endMs() <= nowMs {
			continue
		}
		if _, err := s.store(ctx, tenant, &ended); err != nil {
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

// followAll keeps every tenant's progress current, so that a question about it finds little to read.
func (s *Service) followAll(ctx context.Context) (err error) {
	for tenant := range watchers.All(s.Catalog.Snapshot(), "") {
		if err = errors.Join(err, s.keepUp(ctx, tenant)); sleep.For(ctx, followPause) != nil {
			break
		}
	}
	return err
}

// keepUp follows a tenant's new verdicts.
func (s *Service) keepUp(ctx context.Context, tenant string) error {
	ctx, cancel := context.WithTimeout(ctx, followWait)
	defer cancel()
	f := s.follower(tenant)
	if head, err := s.Ledger.Head(ctx, tenant); err != nil || head.Seq == f.followed.Load() && head.TimeMs < f.dayEndMs.Load() {
		return err
	}
	return s.follow(ctx, tenant, func(folded *fold, head ledger.Head) (err error) {
		if f.dueToStore() {
			_, err = s.storeUntil(ctx, tenant, folded, head.TimeMs)
		}
		return err
	})
}

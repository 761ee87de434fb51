package fleet

import (
	"cmp"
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
	// A checkpoint is saved after this many verdicts, and this many for each server. A coordinator
	// that starts reads no more than that, and checkpoints take a few percent of what verdicts do.
	checkpointAfter   = 10_000
	checkpointPerHead = 5
	// clockSlack covers a coordinator's reckoning of the ledger's time being ahead.
	clockSlack = time.Minute
)

// checkpoints are kept by tenant.
var checkpoints = catalog.NewBulk[progress]("fleetcheckpoint")

// progress is the memories, by stamp, after the tenant's verdicts up to Seq.
type progress struct {
	Seq      uint64             `json:"seq"`
	Memories map[string]*memory `json:"memories"`
}

// follower keeps up with one tenant's verdicts. Its turn guards the rest.
type follower struct {
	turn *semaphore.Weighted
	progress
	// checkpointSeq is that of the last checkpoint that it has seen.
	checkpointSeq uint64
	// followed is its Seq, for those who do not have the turn.
	followed atomic.Uint64
}

func (s *Service) follower(tenant string) *follower {
	known, _ := s.followers.LoadOrStore(tenant, &follower{turn: semaphore.NewWeighted(1)})
	return known.(*follower)
}

// follow calls use with the tenant's servers and progress, once that holds every verdict saved
// before the call. The progress is valid only during use.
func (s *Service) follow(ctx context.Context, tenant string, use func(*catalog.Snapshot, *progress) error) error {
	f := s.follower(tenant)
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	head, err := s.Ledger.Head(ctx, tenant)
	if err != nil {
		return err
	}
	// Read after the head, the catalog has every enrolment that a verdict up to it was made for.
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	if err := s.resume(ctx, tenant, f, head.Seq); err != nil {
		return err
	}
	if err := s.catchUp(ctx, snapshot, tenant, &f.progress, head.Seq); err != nil {
		return err
	}
	f.followed.Store(f.Seq)
	return use(snapshot, &f.progress)
}

// resume goes back to the checkpoint if the ledger was restored and has lost verdicts that f
// holds, and forward to it if f is far behind.
func (s *Service) resume(ctx context.Context, tenant string, f *follower, head uint64) error {
	var sound bool
	if f.Seq != 0 {
		page, err := s.Ledger.Read(ctx, ledger.Query{Tenant: tenant, After: f.Seq - 1, Limit: 1})
		if sound = len(page.Saved) == 1 && page.Saved[0].Seq == f.Seq; err != nil || sound && head < f.Seq+checkpointAfter {
			return err
		}
	}
	saved, _, err := checkpoints.Get(ctx, s.Catalog, tenant)
	if err != nil {
		return err
	}
	if f.checkpointSeq = saved.Seq; !sound || saved.Seq > f.Seq {
		if f.progress = saved; f.Memories == nil {
			f.Memories = map[string]*memory{}
		}
	}
	return nil
}

func (s *Service) catchUp(ctx context.Context, snapshot *catalog.Snapshot, tenant string, p *progress, head uint64) error {
	if p.Seq >= head {
		return nil
	}
	all, oldestMs := serversOf(snapshot, tenant), int64(math.MaxInt64)
	for _, server := range all {
		oldestMs = min(oldestMs, server.SinceMs)
	}
	query := ledger.Query{Tenant: tenant, After: p.Seq, FromMs: oldestMs - clockSlack.Milliseconds()}
	err := s.read(ctx, query, func(saved ledger.Saved, rec *record.Record) (more bool, err error) {
		if saved.Seq > head {
			return false, nil
		}
		if server := all[rec.Challenge.Subject]; server != nil && server.owns(rec) {
			m := cmp.Or(p.Memories[server.Stamp], &memory{})
			if err := m.add(snapshot, server, saved, rec); err != nil {
				return false, err
			}
			p.Memories[server.Stamp] = m
		}
		p.Seq = saved.Seq
		return saved.Seq < head, nil
	})
	if err == nil {
		p.Seq = head
	}
	return err
}

// read calls take with each verdict that the query selects, for as long as it wants more.
func (s *Service) read(ctx context.Context, query ledger.Query, take func(ledger.Saved, *record.Record) (more bool, err error)) error {
	for {
		page, err := s.Ledger.Read(ctx, query)
		if err != nil {
			return err
		}
		for _, saved := range page.Saved {
			if redaction.Is(saved.Body) {
				continue
			}
			rec, err := verdict.Decode(saved)
			if err != nil {
				return err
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
	if head, err := s.Ledger.Head(ctx, tenant); err != nil || head.Seq == f.followed.Load() {
		return err
	}
	queueing, cancel := context.WithTimeout(ctx, followEvery)
	defer cancel()
	end, err := s.turns.Take(queueing, tenant)
	if err != nil {
		return ctx.Err()
	}
	defer end()
	return s.follow(ctx, tenant, func(snapshot *catalog.Snapshot, _ *progress) error { return s.checkpoint(ctx, snapshot, tenant, f) })
}

// checkpoint saves the progress if the last one saved is far enough behind.
func (s *Service) checkpoint(ctx context.Context, snapshot *catalog.Snapshot, tenant string, f *follower) error {
	p := &f.progress
	gap := uint64(max(checkpointAfter, checkpointPerHead*len(p.Memories)))
	if p.Seq < f.checkpointSeq+gap {
		return nil
	}
	current := map[string]*memory{}
	for _, server := range servers.All(snapshot, scoped(tenant, "")) {
		if m, ok := p.Memories[server.Stamp]; ok {
			current[server.Stamp] = m
		}
	}
	p.Memories = current
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		last, _ := checkpoints.Read(tx, tenant)
		if f.checkpointSeq = last.Seq; p.Seq >= last.Seq+gap {
			checkpoints.Put(tx, tenant, *p)
			f.checkpointSeq = p.Seq
		}
		return nil
	})
}

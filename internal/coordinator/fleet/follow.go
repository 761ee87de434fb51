package fleet

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

const (
	followEvery = 2 * time.Second
	followWait  = 10 * time.Second
	// A checkpoint is saved after this many verdicts, and this many for each server. A coordinator
	// that starts reads no more than that, and checkpoints take a few percent of what verdicts do.
	checkpointAfter   = 10_000
	checkpointPerHead = 5
	// clockSlack covers a coordinator's reckoning of the ledger's time being ahead.
	clockSlack = time.Minute
)

// checkpoints are kept by tenant.
var checkpoints = catalog.NewKind[progress]("fleetcheckpoint")

// progress is the memories, by stamp, after the tenant's verdicts up to Seq.
type progress struct {
	Seq      uint64            `json:"seq"`
	Memories map[string]memory `json:"memories"`
}

// follower keeps up with one tenant's verdicts. Its turn guards the rest.
type follower struct {
	turn *semaphore.Weighted
	progress
}

// follow calls use with the tenant's servers and progress, once that holds every verdict saved
// before the call. The progress is valid only during use.
func (s *Service) follow(ctx context.Context, tenant string, use func(*catalog.Snapshot, *progress) error) error {
	known, _ := s.followers.LoadOrStore(tenant, &follower{turn: semaphore.NewWeighted(1)})
	f := known.(*follower)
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
	if err := s.resume(ctx, snapshot, tenant, &f.progress); err != nil {
		return err
	}
	if err := s.catchUp(ctx, snapshot, tenant, &f.progress, head.Seq); err != nil {
		return err
	}
	return use(snapshot, &f.progress)
}

// resume goes back to the checkpoint if the ledger was restored and has lost verdicts that p
// holds, and forward to it if p is far behind.
func (s *Service) resume(ctx context.Context, snapshot *catalog.Snapshot, tenant string, p *progress) error {
	saved, ok := checkpoints.Get(snapshot, tenant)
	if !ok {
		saved = &progress{}
	}
	if p.Seq != 0 && p.Seq+checkpointAfter > saved.Seq {
		page, err := s.Ledger.Read(ctx, ledger.Query{Tenant: tenant, After: p.Seq - 1, Limit: 1})
		if err != nil || len(page.Saved) == 1 && page.Saved[0].Seq == p.Seq {
			return err
		}
	}
	*p = progress{Seq: saved.Seq, Memories: make(map[string]memory, len(saved.Memories))}
	maps.Copy(p.Memories, saved.Memories)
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
			next, err := p.Memories[server.Stamp].with(snapshot, server, saved, rec)
			if err != nil {
				return false, err
			}
			p.Memories[server.Stamp] = next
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
		ctx, cancel := context.WithTimeout(ctx, followWait)
		err = errors.Join(err, s.follow(ctx, tenant, func(snapshot *catalog.Snapshot, p *progress) error {
			return s.checkpoint(ctx, snapshot, tenant, p)
		}))
		cancel()
	}
	return err
}

// checkpoint saves the progress if the last one saved is far enough behind.
func (s *Service) checkpoint(ctx context.Context, snapshot *catalog.Snapshot, tenant string, p *progress) error {
	gap := uint64(max(checkpointAfter, checkpointPerHead*len(p.Memories)))
	if last, ok := checkpoints.Get(snapshot, tenant); p.Seq < gap || ok && p.Seq < last.Seq+gap {
		return nil
	}
	current := map[string]memory{}
	for _, server := range servers.All(snapshot, scoped(tenant, "")) {
		if m, ok := p.Memories[server.Stamp]; ok {
			current[server.Stamp] = m
		}
	}
	p.Memories = current
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if last, _ := checkpoints.Read(tx, tenant); p.Seq >= last.Seq+gap {
			checkpoints.Put(tx, tenant, *p)
		}
		return nil
	})
}

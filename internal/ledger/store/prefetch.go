package store

// A reader of a tenant's whole log asks for a page at a time. By itself each page would open its pack again, wait for
// the archive several times over, and decode two blocks to use about one. So once a second such page has come for a large
// pack, the blocks ahead of it are fetched together and kept for the pages that follow.
//
// It is only a cache. Removals are applied as a page is filled, and whatever is missing or has failed is read in the usual way.

import (
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/spare"
)

const (
	// A batch is so many blocks, of about 12 MB in all. A sweep has batchesAhead beyond the one that is being read, and one behind it.
	batchBlocks  = 16
	batchesAhead = 4
	mostSweeps   = 3
	// sweepIdle ends a sweep. Until then its memory may hold verdicts that have been erased.
	sweepIdle = 3 * time.Second
	// leastSweepingPage is the limit below which a page is taken to be for a person.
	leastSweepingPage = 500
)

// sweeps are a store's. The lock guards each sweep's at and batches too.
type sweeps struct {
	mu  sync.Mutex
	all map[extentKey]*sweep
}

// A sweep is the reading of one tenant's blocks in one pack.
type sweep struct {
	// blocks are the tenant's, and first is the number of the first of them in the pack.
	blocks []pack.Block
	first  int
	// at is the latest batch that a page has wanted.
	at      int
	batches map[int]*batch
	idle    *time.Timer
}

// A batch has the verdicts of each of its blocks once done is closed, or nil for a block that could not be read.
type batch struct {
	done     chan struct{}
	verdicts [][]pack.Verdict
}

func (s *sweep) lastBatch() int { return (len(s.blocks) - 1) / batchBlocks }

func (r *reader) readsAll() bool { return !r.back && r.query.Subject == "" && r.query.Context == "" }

// beginSweep notes that a page has ended in a pack. It fetches nothing yet.
func (r *reader) beginSweep(info *pack.Info, blocks []pack.Block) {
	first := slices.IndexFunc(blocks, func(b pack.Block) bool { return r.wants(b.Span) })
	if first < 0 || !r.page.More || !r.readsAll() || r.query.Limit > 0 && r.query.Limit < leastSweepingPage {
		return
	}
	own := slices.DeleteFunc(slices.Clone(blocks[first:]), func(b pack.Block) bool { return b.Tenant != r.query.Tenant })
	if len(own) >= 2*batchBlocks {
		r.store.sweeps.add(extentKey{info.Sum, r.query.Tenant}, &sweep{blocks: own, first: first, batches: map[int]*batch{}})
	}
}

// add makes room only by ending a sweep that has reached its last batch, so readers never drive one another out.
func (ss *sweeps) add(key extentKey, s *sweep) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for otherKey, other := range ss.all {
		if len(ss.all) == mostSweeps && ss.all[key] == nil && other.at == other.lastBatch() {
			clear(other.batches)
			delete(ss.all, otherKey)
		}
	}
	if len(ss.all) == mostSweeps || ss.all[key] != nil {
		return
	}
	if ss.all == nil {
		ss.all = map[extentKey]*sweep{}
	}
	ss.all[key] = s
	s.idle = time.AfterFunc(sweepIdle, func() {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		if ss.all[key] == s {
			delete(ss.all, key)
		}
	})
}

// readSwept goes on through a pack for as long as a sweep has the blocks.
func (r *reader) readSwept(info *pack.Info) error {
	for r.readsAll() && !r.page.More {
		b, n, span := r.nextSwept(info)
		if b == nil || !r.afford(1) {
			return nil
		}
		select {
		case <-b.done:
		case <-r.ctx.Done():
			return r.ctx.Err()
		}
		if b.verdicts[n] == nil {
			return nil
		}
		r.takeBlock(span, b.verdicts[n])
	}
	return nil
}

// nextSwept returns the batch that has the reader's next block, if any, and the block's place in it and span. It moves the sweep on to there.
func (r *reader) nextSwept(info *pack.Info) (*batch, int, pack.Span) {
	ss := &r.store.sweeps
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.all[extentKey{info.Sum, r.query.Tenant}]
	if s == nil || r.page.Next+1 < s.blocks[0].First {
		return nil, 0, pack.Span{}
	}
	block := slices.IndexFunc(s.blocks, func(b pack.Block) bool { return r.wants(b.Span) })
	wanted := block / batchBlocks
	if block < 0 || wanted < s.at-1 || wanted > s.at+1 {
		return nil, 0, pack.Span{}
	}
	s.idle.Reset(sweepIdle)
	s.at = max(s.at, wanted)
	delete(s.batches, s.at-2)
	for n := s.at; n <= min(s.at+batchesAhead, s.lastBatch()); n++ {
		if s.batches[n] == nil {
			s.batches[n] = r.store.fetchBatch(info, r.query.Tenant, s.first+n*batchBlocks, min(batchBlocks, len(s.blocks)-n*batchBlocks))
		}
	}
	return s.batches[wanted], block % batchBlocks, s.blocks[block].Span
}

// fetchBatch begins to read some blocks, in a tenant's turns.
func (s *Store) fetchBatch(info *pack.Info, tenant string, first, count int) *batch {
	b := &batch{done: make(chan struct{}), verdicts: make([][]pack.Verdict, count)}
	go func() {
		defer close(b.done)
		_ = s.ReadsUntil(spare.For(s.opts.Context, tenant)).usePack(info, func(p *pack.Reader) error { // The usual read meets any error again.
			return parallel.Try(count, b.verdicts, func(n int, verdicts *[]pack.Verdict) (err error) {
				*verdicts, err = p.Read(first + n)
				return err
			})
		})
	}()
	return b
}

package coordinator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/gather"
	"regioncheck/internal/base/stages"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

const (
	// savePace is the most that a submission waits for others to be judged and saved with, until there are saveEnough.
	savePace, saveEnough = 2 * time.Millisecond, 4
	// saveLife is how long a save is tried. What it was judged by is no longer fresh after that.
	saveLife = 5 * time.Second
)

// pending is a submission on its way to the ledger. It outlives its callers.
type pending struct {
	record.Case
	opened     time.Time
	catalogRev uint64
	proposed   []byte
	retryHint  *api.Point
	// abandoned says that a caller was told to come back for it.
	abandoned atomic.Bool
	// done closes once result is set.
	result ledger.Result
	done   chan struct{}
}

// start has a request's first submissions judged and saved.
func (c *Coordinator) start(request ...*pending) {
	var usual []*pending
	for _, p := range request {
		if intricate(p.Region) {
			go c.judgeAndSaveApart(p)
		} else {
			usual = append(usual, p)
		}
	}
	if len(usual) > 0 {
		c.queue.Expect(len(usual))
		go func() { _, _ = c.saves.Do(context.Background(), usual) }() // each has its own result
	}
}

// judgeAndSave judges the submissions of some requests, and starts to save them. Together their signatures are
// cheaper to check, and they are cheaper to save.
func (c *Coordinator) judgeAndSave(requests [][]*pending) []gather.Result[struct{}] {
	var began time.Time
	for _, request := range requests {
		began = c.metrics.stages.Done(stages.Queue, request[0].opened, len(request))
	}
	batch := slices.Concat(requests...)
	c.queue.Judge(len(batch), func(from, to int) { c.judge(batch[from:to]...) })
	judged := c.metrics.stages.Done(stages.Judge, began, len(batch))
	go func() { // The core goes on to the next batch.
		defer c.metrics.stages.Done(stages.Save, judged, len(batch))
		ctx, cancel := context.WithTimeout(context.Background(), saveLife)
		defer cancel()
		c.save(ctx, batch...)
	}()
	return make([]gather.Result[struct{}], len(requests))
}

func (c *Coordinator) judge(batch ...*pending) {
	cases := make([]record.Case, len(batch))
	for i, p := range batch {
		cases[i] = p.Case
	}
	record.Decide(cases...)
	for _, p := range batch {
		p.proposed, p.retryHint = p.Record.Encode(), c.retryHint(p.Case)
	}
}

func (c *Coordinator) save(ctx context.Context, batch ...*pending) {
	proposals := make([]ledger.Proposal, len(batch))
	for i, p := range batch {
		terms := &p.Record.Challenge
		proposals[i] = ledger.Proposal{
			ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject, Epoch: terms.Epoch, ExpiresMs: terms.ExpiresMs(), Body: p.proposed,
			CatalogRev: p.catalogRev,
		}
	}
	results := c.Ledger.SaveAll(ctx, proposals)
	for i, p := range batch {
		if results[i].Saved.First {
			c.metrics.countVerdict(p.Record)
			c.doubt(p.Record)
		}
		c.submitted.end(p, results[i])
	}
}

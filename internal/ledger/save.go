package ledger

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/ledger/rpc"
)

const (
	batchBytes = 256 << 10
	// A batch that is not full waits for the one before to be answered, or for linger.
	linger          = 5 * time.Millisecond
	batchesInFlight = 16

	// Pressure is 1 when so many saves wait, or when one has waited so long.
	fullCount = 8192
	fullWait  = 500 * time.Millisecond
	// maxWaiting bounds memory when the ledger is away.
	maxWaiting = 8 * fullCount
)

// ErrBusy means that too many saves are waiting. This one was not sent.
var ErrBusy = errors.New("too many saves are waiting for the ledger")

// A batch is proposals that travel together.
type batch struct {
	payload []byte
	count   int
	began   time.Time
	waiters int
	timed   bool // the timer is set for it
	// ctx ends when no one waits for the batch any more.
	ctx    context.Context
	cancel context.CancelFunc

	done    chan struct{}
	results []Result
	err     error
}

type batcher struct {
	client *Client

	mu       sync.Mutex
	unsent   []*batch
	sent     []*batch
	waiting  int         // proposals in both
	lastSize int         // of a payload, as a guess at the next
	timer    *time.Timer // ends a batch's linger
}

// Save keeps the proposal if its challenge has no verdict, and returns the
// challenge's verdict, whoever proposed it. Concurrent calls travel together.
func (c *Client) Save(ctx context.Context, p Proposal) (Saved, error) {
	r := c.SaveAll(ctx, []Proposal{p})[0]
	return r.Saved, r.Err
}

// SaveAll is Save for several proposals, each with its own result.
func (c *Client) SaveAll(ctx context.Context, proposals []Proposal) []Result {
	results := make([]Result, len(proposals))
	tickets := c.saves.add(proposals, results)
	defer c.saves.leave(tickets)
	for i, t := range tickets {
		if t.batch == nil {
			continue
		}
		r := &results[i]
		if !t.batch.await(ctx) {
			r.Err = c.gaveUp(ctx)
		} else if r.Err = t.batch.err; r.Err == nil {
			*r = t.batch.results[t.place]
		}
		if p := &proposals[i]; r.Saved.First {
			r.Saved.ID, r.Saved.Tenant, r.Saved.Body = p.ID, p.Tenant, p.Body
		}
	}
	return results
}

// await reports whether the batch was answered before ctx ended.
func (b *batch) await(ctx context.Context) bool {
	select {
	case <-b.done: // this case alone takes no lock
		return true
	default:
	}
	select {
	case <-b.done:
		return true
	case <-ctx.Done():
		return false
	}
}

// Pressure is the load on the ledger as this client sees it. At 1 it should be given no more.
func (c *Client) Pressure() float64 {
	b := &c.saves
	b.mu.Lock()
	defer b.mu.Unlock()
	pressure := float64(b.waiting) / fullCount
	if len(b.sent) > 0 {
		pressure = max(pressure, float64(time.Since(b.sent[0].began))/float64(fullWait))
	}
	return pressure
}

type ticket struct {
	batch *batch
	place int
}

// add queues the proposals, and sets the result of each that it refuses.
func (b *batcher) add(proposals []Proposal, results []Result) []ticket {
	tickets := make([]ticket, len(proposals))
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range proposals {
		if results[i].Err = proposals[i].Check(); results[i].Err != nil {
			continue
		}
		if b.waiting >= maxWaiting {
			results[i].Err = ErrBusy
			continue
		}
		open := b.open()
		tickets[i] = ticket{open, open.count}
		open.payload = rpc.AppendSave(open.payload, &proposals[i])
		open.count, open.waiters, b.waiting = open.count+1, open.waiters+1, b.waiting+1
	}
	b.dispatch()
	return tickets
}

// open returns the batch that takes the next proposal.
func (b *batcher) open() *batch {
	if n := len(b.unsent); n > 0 && len(b.unsent[n-1].payload) < batchBytes && b.unsent[n-1].waiters > 0 {
		return b.unsent[n-1]
	}
	open := &batch{payload: make([]byte, 0, b.lastSize+b.lastSize/4), began: time.Now(), done: make(chan struct{})}
	open.ctx, open.cancel = context.WithCancel(context.Background())
	b.unsent = append(b.unsent, open)
	return open
}

func (b *batcher) leave(tickets []ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range tickets {
		if t.batch != nil {
			if t.batch.waiters--; t.batch.waiters == 0 {
				t.batch.cancel()
			}
		}
	}
}

func (b *batcher) start(c *Client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.client, b.timer = c, time.AfterFunc(linger, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.dispatch()
	})
}

// dispatch sends what is due. The caller holds the lock.
func (b *batcher) dispatch() {
	for len(b.unsent) > 0 && len(b.sent) < batchesInFlight {
		next := b.unsent[0]
		if wait := linger - time.Since(next.began); wait > 0 && len(b.sent) > 0 && len(b.unsent) == 1 {
			if !next.timed {
				next.timed = true
				b.timer.Reset(wait)
			}
			return
		}
		b.unsent, b.sent, b.lastSize = slices.Delete(b.unsent, 0, 1), append(b.sent, next), len(next.payload)
		go b.send(next)
	}
}

func (b *batcher) send(sent *batch) {
	reply, err := b.client.call(sent.ctx, rpc.KindSave, sent.payload)
	if sent.err = err; err == nil {
		sent.results, sent.err = rpc.DecodeResults(reply, sent.count)
	}
	b.mu.Lock()
	b.sent = slices.DeleteFunc(b.sent, func(other *batch) bool { return other == sent })
	b.waiting -= sent.count
	b.dispatch()
	b.mu.Unlock()
	close(sent.done)
}

package audit

import (
	"context"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

const (
	// watchWait is how long the ledger keeps a watch's poll, and so how long one outlives its tails.
	watchWait  = 2 * time.Second
	watchPause = 10 * time.Millisecond
	// rereadPause spaces the reads of a tail whose filter passes none of the new verdicts.
	rereadPause = 500 * time.Millisecond
)

// tails are reads that wait for a verdict. They wait here, and all of one tenant's share one poll
// of the ledger, so the ledger holds nothing for any one of them.
type tails struct {
	ledger Ledger

	mu      sync.Mutex
	watches map[string]*watch // by tenant
}

// watch follows the end of one tenant's log. Its fields are under the lock of tails.
type watch struct {
	waiters int
	head    uint64
	moved   chan struct{} // closes when head changes
}

// read returns the query's page, or an empty one if no verdict comes within the query's wait.
func (t *tails) read(ctx context.Context, r *web.Request, query ledger.Query, f Filter) (ledger.Page, error) {
	return t.look(ctx, r, query, func(query ledger.Query) (ledger.Page, int, error) {
		page, err := Search(ctx, t.ledger.Read, query, f)
		return page, len(page.Saved), err
	})
}

// look repeats a search as verdicts come, until it has found some or the query's wait is over.
func (t *tails) look(ctx context.Context, r *web.Request, query ledger.Query, search func(ledger.Query) (_ ledger.Page, found int, _ error)) (ledger.Page, error) {
	waiting, cancel := context.WithTimeout(ctx, query.Wait)
	defer cancel()
	query.Wait = 0
	for pause := time.Duration(0); ; pause = rereadPause {
		page, found, err := search(query)
		if err != nil || found > 0 || page.More || waiting.Err() != nil {
			return page, err
		}
		query.After = page.Next
		var news bool
		err = r.Aside(func() error {
			news = t.await(waiting, query.Tenant, query.After, pause)
			return ctx.Err()
		})
		if err != nil || !news {
			return page, err
		}
	}
}

// await reports whether the tenant's log went past a sequence number before ctx ended. It takes at least pause.
func (t *tails) await(ctx context.Context, tenant string, seq uint64, pause time.Duration) bool {
	if sleep.For(ctx, pause) != nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.watches[tenant]
	if w == nil {
		w = &watch{moved: make(chan struct{})}
		t.watches[tenant] = w
		go t.follow(tenant, w)
	}
	w.waiters++
	for w.head <= seq && ctx.Err() == nil {
		moved := w.moved
		t.mu.Unlock()
		select {
		case <-moved:
		case <-ctx.Done():
		}
		t.mu.Lock()
	}
	w.waiters--
	return w.head > seq
}

// follow keeps a watch current for as long as it has waiters. After an error it only tries again.
func (t *tails) follow(tenant string, w *watch) {
	for t.wanted(tenant, w) {
		ctx, cancel := context.WithTimeout(context.Background(), watchWait+readTimeout)
		if head, err := t.ledger.Head(ctx, tenant); err == nil {
			t.mu.Lock()
			close(w.moved)
			w.head, w.moved = head.Seq, make(chan struct{})
			t.mu.Unlock()
			time.Sleep(watchPause)
			_, _ = t.ledger.Read(ctx, ledger.Query{Tenant: tenant, After: head.Seq, Limit: 1, Wait: watchWait})
		} else {
			time.Sleep(10 * watchPause)
		}
		cancel()
	}
}

func (t *tails) wanted(tenant string, w *watch) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if w.waiters == 0 {
		delete(t.watches, tenant)
	}
	return w.waiters > 0
}

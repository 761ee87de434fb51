// Package chores plays what a tenant does beside its checks during a long run: it follows its feed, and erases subjects.
package chores

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
)

// Scopes are what the chores' API key needs.
var Scopes = []api.Scope{api.ScopeAudit, api.ScopeFeed, api.ScopeErase}

// Tenant does one tenant's chores, each in a goroutine. A request that fails is counted, and made again later.
type Tenant struct {
	scenario.Chores
	Client *client.Client
	// Found gets wrong answers.
	Found *history.Violations

	// head is the log's last number, and fed the last that the feed has given.
	head, fed              atomic.Uint64
	erased, purged, failed atomic.Int64

	mu       sync.Mutex
	erasable []string
}

// Offer takes a part of the run that has been checked, and notes one subject in it that may be erased. That is a
// cheater, since none checks twice. A subject with a verdict that has yet to be checked would lose its evidence.
func (t *Tenant) Offer(checked *history.Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, saved := range checked.Saved {
		c := &checked.Checks[i]
		if saved != nil && c.Tenant == t.Tenant && c.FirstLook == nil && slices.Contains(scenario.CheaterKinds, c.Kind) {
			t.erasable = append(t.erasable, saved.Subject)
			return
		}
	}
}

// draw takes a subject from any time of the run so far.
func (t *Tenant) draw() (subject string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.erasable) == 0 {
		return "", false
	}
	i := rand.N(len(t.erasable))
	subject = t.erasable[i]
	t.erasable = slices.Delete(t.erasable, i, i+1)
	return subject, true
}

// Do does the chores for so many seconds from start, and returns how they stood after each.
func (t *Tenant) Do(ctx context.Context, start time.Time, seconds float64) (log report.Chores) {
	var chores sync.WaitGroup
	defer chores.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	chores.Go(func() { t.followFeed(ctx) })
	chores.Go(func() { t.followHead(ctx) })
	chores.Go(func() {
		for sleep.For(ctx, scenario.Duration(t.EraseEvery)) == nil {
			if subject, ok := t.draw(); ok {
				chores.Go(func() { t.erase(ctx, subject) })
			}
		}
	})
	for float64(len(log)) < seconds && sleep.Until(ctx, start.Add(time.Duration(len(log)+1)*time.Second)) == nil {
		head := t.head.Load()
		log = append(log, report.ChoreSample{
			FeedBehind: int(head - min(head, t.fed.Load())),
			Erased:     int(t.erased.Load()), Purged: int(t.purged.Load()), Failed: int(t.failed.Load()),
		})
	}
	return log
}

// insist repeats a request until it works. It fails only once the chores have ended.
func insist[T any](ctx context.Context, t *Tenant, request func() (T, error)) (answer T, ok bool) {
	for {
		answer, err := request()
		if err == nil || sleep.For(ctx, time.Second) != nil {
			return answer, err == nil
		}
		t.failed.Add(1)
	}
}

func (t *Tenant) followHead(ctx context.Context) {
	for sleep.For(ctx, time.Second/4) == nil {
		if head, ok := insist(ctx, t, func() (*api.Head, error) { return t.Client.Head(ctx) }); ok {
			t.head.Store(head.Seq)
		}
	}
}

// followFeed is one reader, which must get every number once and in order.
func (t *Tenant) followFeed(ctx context.Context) {
	query := api.FeedQuery{Limit: api.MaxFeedLimit, Wait: time.Second}
	for {
		page, ok := insist(ctx, t, func() (*api.FeedPage, error) { return t.Client.Feed(ctx, query) })
		if !ok {
			return
		}
		for _, v := range page.Verdicts {
			seq := numberOf(v)
			if last := t.fed.Swap(seq); seq != last+1 {
				t.Found.Add(history.AuditGap, "%s: in the feed, number %d follows number %d", t.Tenant, seq, last)
			}
		}
		query.Cursor = page.Cursor
	}
}

func numberOf(v api.FeedVerdict) uint64 {
	if v.Redacted != nil {
		return v.Redacted.Seq
	}
	return v.Claims.Seq
}

// erase erases a subject, and waits until its data has been purged.
func (t *Tenant) erase(ctx context.Context, subject string) {
	erasure, ok := insist(ctx, t, func() (api.Erasure, error) { return t.Client.Erase(ctx, subject) })
	if !ok {
		return
	}
	t.erased.Add(1)
	for sleep.For(ctx, scenario.Duration(t.EraseEvery)/2) == nil {
		if state, _ := insist(ctx, t, func() (api.ErasureState, error) { return t.Client.Erasure(ctx, erasure.ID) }); state.Purged {
			t.purged.Add(1)
			return
		}
	}
}

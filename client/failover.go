package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/protocol/calls"
)

const (
	watchEvery = 20 * time.Millisecond
	// pingTimeout is soon enough to start afresh, since TCP alone would be slow to notice a healed network.
	pingTimeout = 2 * time.Second
)

// failover sends each call to the pool's choice, and on to another if that one fails.
type failover struct {
	ping    *transport
	retries budget

	mu                sync.Mutex
	pool              *pool
	asks, submissions *hedger            // nil if calls are not hedged
	stop              context.CancelFunc // ends the watch, if there is one
}

// An attempt is one call to the coordinator at base. It calls connected once it has a connection.
type attempt func(ctx context.Context, base string, connected func()) error

// tries are one call's attempts.
type tries struct {
	attempt    attempt
	repeatable bool
	wish       wish
	// tried have failed the call, and shed says that one was too full for it.
	tried []*coordinator
	shed  bool
	// avoid, if set, names coordinators to take only if no other is left.
	avoid func(*coordinator, time.Time) bool
	// While there is a hedger, it may have hedge called for an attempt.
	hedger *hedger
	hedge  func(*flight)
}

// try makes attempts until a coordinator gives an answer that another would not better. A silent coordinator is left
// at once if the call is safe to repeat, and otherwise only while nothing has been sent. It may only have been busy, so
// the call can come back to it. So can a repeatable call whose connection broke, once.
func (f *failover) try(ctx context.Context, repeatable bool, attempt attempt) error {
	return f.run(ctx, &tries{attempt: attempt, repeatable: repeatable})
}

func (f *failover) run(ctx context.Context, t *tries) error {
	var broken []*coordinator
	var best error
	f.mu.Lock()
	most := 2 * len(f.pool.members)
	f.mu.Unlock()
	for range most {
		next, silent, err := f.once(ctx, t)
		problem, answered := errors.AsType[*api.Problem](err)
		switch {
		case next == nil:
			return best
		case err == nil:
			f.retries.earn()
			return nil
		case ctx.Err() != nil:
			return err
		case answered && onlyThisIsFull(problem): // A change has an Idempotency-Key.
			t.shed = true
		case answered && (problem.Code != api.CodeUnavailable || !f.retries.spend(retryBurst, successesPerRetry)):
			return err
		}
		if answered {
			t.hedger = nil // It has been told to retry later.
		}
		if answered || best == nil {
			best = err
		}
		if t.repeatable && errors.Is(err, errBroken) && !slices.Contains(broken, next) {
			broken = append(broken, next)
		} else if !silent {
			t.tried = append(t.tried, next)
		}
	}
	return best
}

func onlyThisIsFull(p *api.Problem) bool { return p.Code == api.CodeOverloaded && !p.Everywhere }

func (f *failover) once(caller context.Context, t *tries) (c *coordinator, silent bool, err error) {
	ctx, end := context.WithCancelCause(caller)
	defer end(nil)
	f.mu.Lock()
	now := time.Now()
	if c = f.pool.take(t.wish, t.tried, t.shed, t.avoid, now); c == nil {
		f.mu.Unlock()
		return nil, false, errSilent
	}
	if len(f.pool.members) > 1 {
		c.owe(&end, now)
		f.keepWatch()
	}
	sent := &flight{to: c, sentAt: now, hedge: t.hedge}
	if t.hedger != nil {
		t.hedger.sent(sent)
	}
	f.mu.Unlock()

	err = t.attempt(ctx, c.url, func() {
		if !t.repeatable {
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(c.owed, &end)
		}
	})

	f.mu.Lock()
	defer f.mu.Unlock()
	now = time.Now()
	if t.hedger != nil {
		t.hedger.ended(sent, err == nil, now)
		if t.hedger == f.asks && err == nil {
			c.backlog.note(now.Sub(sent.sentAt)-c.rtt(), now)
		} else if err == nil {
			f.pool.noteSubmission(t.wish.area, now.Sub(sent.sentAt)-c.rtt())
		}
	}
	c.open--
	delete(c.owed, &end)
	switch problem, answered := errors.AsType[*api.Problem](err); {
	case err == nil || answered:
		c.waitingSince = now
		c.hear(!answered || problem.Code != api.CodeUnavailable, now)
		if answered && onlyThisIsFull(problem) && t.repeatable {
			c.fullUntil = now.Add(fullFor)
		}
	case caller.Err() == nil:
		c.fail(now)
	}
	return c, errors.Is(context.Cause(ctx), errSilent), err
}

// keepWatch has the pool watched for as long as it is in use. The caller holds mu.
func (f *failover) keepWatch() {
	if f.stop != nil {
		return
	}
	var ctx context.Context
	ctx, f.stop = context.WithCancel(context.Background())
	go func() {
		for ticks := time.Tick(watchEvery); f.watch(ctx); {
			<-ticks
		}
	}()
}

func (f *failover) watch(ctx context.Context) (again bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil && !f.pool.inUse(time.Now()) {
		f.endWatch()
	}
	if ctx.Err() != nil {
		return false
	}
	for _, c := range f.pool.watch(time.Now()) {
		go f.pingOne(ctx, c)
	}
	if f.asks != nil {
		for _, late := range append(f.asks.due(time.Now()), f.submissions.due(time.Now())...) {
			go late.hedge(late)
		}
	}
	return true
}

// endWatch needs mu.
func (f *failover) endWatch() {
	if f.stop != nil {
		f.stop()
		f.stop = nil
	}
}

func (f *failover) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.endWatch()
	f.ping.closeIdle()
}

func (f *failover) pingOne(ctx context.Context, c *coordinator) {
	var sent time.Time
	var body []byte
	limited, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	err := f.ping.do(limited, request{
		method: http.MethodGet, url: c.url + "/v1/ready", header: http.Header{calls.PaddingHeader: {calls.Padding}},
		out: &body, timeout: pingTimeout, connected: func() { sent = time.Now() },
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	c.pinging = false
	if problem, answered := errors.AsType[*api.Problem](err); err == nil || answered {
		var said api.Readiness
		_ = json.Unmarshal(body, &said) // One that says nothing is judged by its backlog alone.
		c.load = min(said.Load, 1)
		c.noteTrip(time.Since(sent), time.Now())
		c.hear(!answered || !problem.Temporary(), time.Now())
	} else if ctx.Err() == nil {
		c.fail(time.Now())
	}
}

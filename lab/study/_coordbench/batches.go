package main

import (
	"context"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/client"
)

type caller interface {
	Challenge(context.Context, api.Ask) (*api.Challenge, error)
	Submit(context.Context, api.Submission) (*api.Verdict, error)
}

// batches gathers calls for a millisecond, and sends them in one HTTP request.
type batches struct {
	client      *client.Client
	asks        gatherer[api.Challenge]
	submissions gatherer[api.Verdict]
}

func (b *batches) Challenge(_ context.Context, ask api.Ask) (*api.Challenge, error) {
	return b.asks.call(b.client, "/v1/challenges/batch", &ask)
}

func (b *batches) Submit(_ context.Context, s api.Submission) (*api.Verdict, error) {
	return b.submissions.call(b.client, "/v1/verdicts/batch", &s)
}

type gatherer[T any] struct {
	mu   sync.Mutex
	open *gathered[T]
}

type gathered[T any] struct {
	items   []any
	results []api.Result[T]
	err     error
	done    chan struct{}
}

func (g *gatherer[T]) call(c *client.Client, path string, item any) (*T, error) {
	g.mu.Lock()
	b := g.open
	if b == nil {
		b = &gathered[T]{done: make(chan struct{})}
		g.open = b
		time.AfterFunc(time.Millisecond, func() {
			g.mu.Lock()
			g.open = nil
			g.mu.Unlock()
			b.err = c.Do(context.Background(), "POST", path, b.items, &b.results)
			close(b.done)
		})
	}
	i := len(b.items)
	b.items = append(b.items, item)
	g.mu.Unlock()
	if <-b.done; b.err != nil {
		return nil, b.err
	}
	if problem := b.results[i].Problem; problem != nil {
		return nil, problem
	}
	return b.results[i].OK, nil
}

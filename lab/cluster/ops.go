package cluster

// This file talks to the nodes' ops ports.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"regioncheck/internal/base/sleep"
)

// The wait between two looks at something that is starting grows from firstPoll to lastPoll. A look can cost a
// handshake and the status of every verifier, which a machine that is slow to start cannot spare.
const firstPoll, lastPoll = 25 * time.Millisecond, 250 * time.Millisecond

var opsClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Ops fetches a path, such as /metrics, from the ops port of a node that runs here.
func (c *Cluster) Ops(ctx context.Context, node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.member(node).private(portOps)+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := opsClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s with %s: %s", node, path, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// AwaitReady waits until every node here says that it is ready. It gives up at once if one dies.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	for _, m := range c.members {
		err := c.Await(ctx, func(ctx context.Context) error {
			_, err := c.Ops(ctx, m.Name, "/readyz")
			return err
		})
		if err != nil {
			return fmt.Errorf("waiting for %s to be ready: %w", m.Name, err)
		}
	}
	return nil
}

// Await repeats try until it succeeds, ctx ends, or a node here dies.
func (c *Cluster) Await(ctx context.Context, try func(context.Context) error) error {
	pause := firstPoll
	for last := try(ctx); last != nil; pause = min(pause*5/4, lastPoll) {
		if err := c.Failures(); err != nil {
			return err
		}
		if sleep.For(ctx, pause) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), last)
		}
		// An attempt that ctx cut short says less than the one before it.
		if err := try(ctx); err == nil || ctx.Err() == nil {
			last = err
		}
	}
	return nil
}

package evidence

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"regioncheck/api"
)

const (
	// renewAfter is the age at which keys are fetched again in the background. The rest of their life covers an outage.
	renewAfter   = time.Minute
	fetchTimeout = 5 * time.Second
)

// keyCache holds a gate's copy of the published keys.
type keyCache struct {
	cached   atomic.Pointer[fetchedKeys]
	triedAt  atomic.Pointer[time.Time]
	failed   atomic.Pointer[failedFetch]
	fetching singleflight.Group
}

type failedFetch struct {
	err error
	at  time.Time
}

type fetchedKeys struct {
	keys []api.JWK
	at   time.Time
}

// get returns keys that are at most maxAge old. It waits for a fetch only if it has none.
func (c *keyCache) get(ctx context.Context, fetch func(context.Context) (api.JWKS, error), maxAge time.Duration) ([]api.JWK, error) {
	if cached := c.cached.Load(); cached != nil && time.Since(cached.at) < maxAge {
		if time.Since(cached.at) >= renewAfter && time.Since(*c.triedAt.Load()) >= refetchPause {
			c.renew(ctx, fetch)
		}
		return cached.keys, nil
	}
	select {
	case result := <-c.renew(ctx, fetch):
		if result.Err != nil {
			return nil, result.Err
		}
		return c.cached.Load().keys, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// renew starts a fetch, or joins the one that is running. Callers share it, so it outlives the one that began it.
// For refetchPause after a failure, it gives that failure again.
func (c *keyCache) renew(ctx context.Context, fetch func(context.Context) (api.JWKS, error)) <-chan singleflight.Result {
	return c.fetching.DoChan("", func() (any, error) {
		if failed := c.failed.Load(); failed != nil && time.Since(failed.at) < refetchPause {
			return nil, failed.err
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		began := time.Now()
		c.triedAt.Store(&began)
		set, err := fetch(ctx)
		if err == nil {
			c.cached.Store(&fetchedKeys{set.Keys, began})
		} else {
			c.failed.Store(&failedFetch{err, time.Now()})
		}
		return nil, err
	})
}

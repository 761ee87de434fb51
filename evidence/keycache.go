package evidence

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"regioncheck/api"
)

const (
	// renewAfter is the age at which keys are fetched again in the background, so that a gate in use waits for no fetch.
	renewAfter = 30 * time.Second
	// askWithin bounds how long a gate that can reach the service keeps a revoked key.
	askWithin    = time.Minute
	fetchTimeout = 5 * time.Second
)

// keyCache holds a gate's copy of the published keys. It gives them only if a fetch that began within askWithin has ended.
// So older keys are used only by a gate that has just found itself cut off, and never by one that was merely idle.
type keyCache struct {
	latest   atomic.Pointer[fetchResult]
	fetching singleflight.Group
}

// A fetchResult is how a fetch ended. One that failed has the keys of the last that did not.
type fetchResult struct {
	began, ended time.Time
	err          error
	keys         []api.JWK
	// keysAt is when the fetch of the keys began, and is zero if there are none.
	keysAt time.Time
}

func (r *fetchResult) hasKeys(maxAge time.Duration) bool { return time.Since(r.keysAt) < maxAge }

// get returns keys that are at most maxAge old.
func (c *keyCache) get(ctx context.Context, fetch func(context.Context) (api.JWKS, error), maxAge time.Duration) ([]api.JWK, error) {
	if latest := c.latest.Load(); latest != nil && latest.hasKeys(maxAge) && time.Since(latest.began) < askWithin {
		if !latest.hasKeys(renewAfter) && time.Since(latest.ended) >= refetchPause {
			c.renew(ctx, fetch)
		}
		return latest.keys, nil
	}
	select {
	case <-c.renew(ctx, fetch):
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	latest := c.latest.Load()
	if latest.err != nil && !latest.hasKeys(maxAge) {
		return nil, latest.err
	}
	return latest.keys, nil
}

// renew starts a fetch, or joins the one that is running. Callers share it, so it outlives the one that began it.
// A failure stands for refetchPause.
func (c *keyCache) renew(ctx context.Context, fetch func(context.Context) (api.JWKS, error)) <-chan singleflight.Result {
	return c.fetching.DoChan("", func() (any, error) {
		before := cmp.Or(c.latest.Load(), new(fetchResult))
		if before.err != nil && time.Since(before.ended) < refetchPause {
			return nil, before.err
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		began := time.Now()
		set, err := fetch(ctx)
		result := &fetchResult{began: began, ended: time.Now(), err: err, keys: set.Keys, keysAt: began}
		if err != nil {
			result.keys, result.keysAt = before.keys, before.keysAt
		}
		c.latest.Store(result)
		return nil, err
	})
}

package sockets

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupPatience is how long a caller waits for a look-up, once an earlier one has ended.
	lookupPatience = 250 * time.Millisecond
	// A look-up that fails can cost a name server ten queries. So the next waits for a tenth of the time for which they have, up to this.
	longestNamePause = 2 * time.Second
	// longestAwait allows for two silent name servers, of the three that a resolver can have.
	longestAwait = 12 * time.Second
	// mostNames is far more than a cluster has. Past it, the name that was looked up longest ago is forgotten.
	mostNames = 1 << 14
)

// ErrStillLooking means that the first look-up of a name has yet to end.
var ErrStillLooking = errors.New("the name server has yet to answer")

// Names has what this process has looked up.
var Names = NewNameCache(net.DefaultResolver.LookupNetIP)

// A NameCache looks host names up apart from its callers, and keeps the last addresses that each had.
//
// A resolver waits 5 s for a silent name server before it asks the next, which is longer than any node waits for a
// connection. So a look-up outlives the caller who began it, and serves the later ones. Addresses never expire, since a
// running cluster must outlast its name servers. An old one does no harm: certificates say who answers there.
type NameCache struct {
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	// found is from the last look-up that worked, and err from the last that ended.
	found []netip.Addr
	err   error
	// looking is closed when the look-up that began at beganAt ends. It is nil between look-ups.
	looking chan struct{}
	beganAt time.Time
	// workedAt is when one last worked, or the first began. None begins before restUntil.
	workedAt, restUntil time.Time
}

// NewNameCache is given net.Resolver's LookupNetIP, whose own timeouts end each look-up.
func NewNameCache(resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)) *NameCache {
	return &NameCache{resolve: resolve, names: map[string]*name{}}
}

// LookUp asks for a name's addresses afresh, and returns the latest that it has. The error is that of the last look-up
// that ended, so it can come with addresses. The caller must not change those.
func (c *NameCache) LookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	n, before := c.begin(host)
	if before.looking != nil {
		var late <-chan time.Time
		if !errors.Is(before.err, ErrStillLooking) {
			late = time.After(time.Until(before.beganAt.Add(lookupPatience)))
		}
		select {
		case <-before.looking:
		case <-late:
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return n.found, n.err
}

// Await returns once the hosts of these addresses have been looked up. It is for a command that takes a peer's silence for
// an answer, and must not count a name server's towards that.
func (c *NameCache) Await(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, longestAwait)
	defer cancel()
	var lookups sync.WaitGroup
	for _, address := range addresses {
		if host, _, isName := splitName(address); isName {
			lookups.Go(func() { _, _ = c.LookUp(ctx, host) }) // The dial reports a failure.
		}
	}
	lookups.Wait()
}

// begin starts a look-up if one is due, and returns the name with a copy of it.
func (c *NameCache) begin(host string) (*name, name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, now := c.names[host], time.Now()
	if n == nil {
		c.makeRoom()
		n = &name{err: &net.DNSError{Name: host, Err: ErrStillLooking.Error(), UnwrapErr: ErrStillLooking, IsTimeout: true}, workedAt: now}
		c.names[host] = n
	}
	if n.looking == nil && !now.Before(n.restUntil) {
		n.looking, n.beganAt = make(chan struct{}), now
		go c.look(host, n)
	}
	return n, *n
}

func (c *NameCache) makeRoom() {
	if len(c.names) >= mostNames {
		delete(c.names, slices.MinFunc(slices.Collect(maps.Keys(c.names)), func(a, b string) int {
			return c.names[a].beganAt.Compare(c.names[b].beganAt)
		}))
	}
}

func (c *NameCache) look(host string, n *name) {
	found, err := c.resolve(context.Background(), "ip", host)
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if err == nil {
		n.found, n.workedAt = found, now
	}
	n.err = err
	n.restUntil = now.Add(min(now.Sub(n.workedAt)/10, longestNamePause))
	close(n.looking)
	n.looking = nil
}

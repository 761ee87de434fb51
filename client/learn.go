package client

// This file keeps a client's coordinators those of the cluster.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
)

const (
	// A client lists the coordinators once it has made checks for firstListing, and then every listEvery while it makes more.
	firstListing, listEvery = time.Second, 5 * time.Second
	// mostListed is far more than a cluster has.
	mostListed = 256
)

// A learner reads the cluster's list of coordinators.
type learner struct {
	header  http.Header
	from    *failover
	streams *streams // may be nil

	mu   sync.Mutex
	due  time.Time
	stop context.CancelFunc // ends the latest reading
}

// remind starts a reading if one is due. A nil learner learns nothing.
func (l *learner) remind() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.due.IsZero() {
		l.due = now.Add(firstListing)
	} else if now.After(l.due) {
		ctx, stop := context.WithTimeout(context.Background(), listEvery)
		l.due, l.stop = now.Add(listEvery), stop
		go func() {
			defer stop()
			l.read(ctx)
		}()
	}
}

func (l *learner) close() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stop != nil {
		l.stop()
	}
}

// read changes nothing if there is no list, as with release 0.7.0.
func (l *learner) read(ctx context.Context) {
	f := l.from
	f.mu.Lock()
	well := prefer(slices.Clone(f.pool.members), func(c *coordinator) bool { return !c.down })
	f.mu.Unlock()
	base := well[rand.N(len(well))].url
	var list api.Coordinators
	err := f.ping.do(ctx, request{
		method: http.MethodGet, url: base + "/v1/coordinators", header: l.header, out: &list, timeout: pingTimeout, connected: func() {},
	})
	if err != nil || len(list.URLs) == 0 || len(list.URLs) > mostListed {
		return
	}
	if f.ping.oneURL {
		if l.streams != nil && !slices.Contains(list.URLs, base) { // It is a load balancer's, or a name of several.
			l.streams.setWidth(len(list.URLs))
		}
		return
	}
	f.mu.Lock()
	unknown := f.pool.relist(list.URLs, time.Now())
	f.mu.Unlock()
	var trials sync.WaitGroup
	for _, c := range unknown {
		trials.Go(func() { f.admit(ctx, c) })
	}
	trials.Wait()
}

// admit adds a coordinator if it answers a ping, which carries no API key. Like any connection, that needs a certificate
// from the client's own authorities.
func (f *failover) admit(ctx context.Context, c *coordinator) {
	f.pingOne(ctx, c)
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(c.trips) > 0 && !c.down && !f.pool.has(c.url) {
		f.pool.members = append(f.pool.members, c)
	}
}

func (p *pool) has(url string) bool {
	return slices.ContainsFunc(p.members, func(c *coordinator) bool { return c.url == url })
}

// relist drops the coordinators that it had learned and that are no longer listed, and returns the new ones. It learns only
// while the URLs that it was given are the coordinators' own. Others are of proxies, which the client must not go around.
func (p *pool) relist(urls []string, now time.Time) (unknown []*coordinator) {
	direct, proxied := false, false
	for _, c := range p.members {
		if !c.learned {
			c.listed = c.listed || slices.Contains(urls, c.url)
			direct, proxied = direct || c.listed, proxied || !c.listed && len(c.trips) > 0
		}
	}
	if !direct || proxied {
		urls = nil
	}
	p.members = slices.DeleteFunc(p.members, func(c *coordinator) bool {
		gone := c.learned && !slices.Contains(urls, c.url)
		if gone {
			c.leave(now)
		}
		return gone
	})
	for _, url := range urls {
		if isHTTPS(url) && !p.has(url) {
			c := newCoordinator(url)
			c.learned, unknown = true, append(unknown, c)
		}
	}
	return unknown
}

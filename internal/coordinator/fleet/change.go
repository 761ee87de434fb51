package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

const changeWait = 2 * time.Second

// change is one attempt to change a tenant's servers.
type change struct {
	*catalog.Tx
	tenant string
	nowMs  int64
	// all holds the servers as they will be, by name.
	all     map[string]*server
	touched bool
}

// change saves all that edit does, or nothing.
func (s *Service) change(ctx context.Context, tenant string, edit func(*change) error) error {
	// Changes would conflict in the ledger, so they queue here. The wait is short, or in a crowd
	// each would reach the front with no time left.
	queueing, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	if s.changing.Acquire(queueing, 1) != nil {
		return api.RetryLater(api.CodeOverloaded, changeWait+mathrand.N(4*changeWait), "many changes to servers are waiting")
	}
	defer s.changing.Release(1)
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		fleets.Read(tx, tenant)
		c := &change{Tx: tx, tenant: tenant, nowMs: s.Ledger.NowMs(), all: serversOf(tx.Snapshot(), tenant)}
		if err := edit(c); err != nil || !c.touched {
			return err
		}
		if len(c.all) == 0 {
			fleets.Delete(tx, tenant)
			checkpoints.Delete(tx, tenant)
		} else {
			fleets.Put(tx, tenant, struct{}{})
		}
		return c.check()
	})
}

func serversOf(snapshot *catalog.Snapshot, tenant string) map[string]*server {
	all := map[string]*server{}
	for _, s := range servers.All(snapshot, scoped(tenant, "")) {
		all[s.Name] = s
	}
	return all
}

// check refuses a fleet that is too large, or in which two servers share a key.
func (c *change) check() error {
	if len(c.all) > api.MaxServers {
		return api.Refuse(api.CodeTooLarge, "that makes %d servers, and a tenant can have %d", len(c.all), api.MaxServers)
	}
	owners := make(map[string]string, len(c.all))
	for name, s := range c.all {
		if owner, taken := owners[s.Key]; taken && s.Key != "" {
			return api.Refuse(api.CodeConflict, "the servers %s and %s have the same key, and each needs its own", min(owner, name), max(owner, name))
		}
		owners[s.Key] = name
	}
	return nil
}

// put adds or changes a server, and reports whether that made a difference. Call it once for a name.
func (c *change) put(wanted api.Server) (changed bool, err error) {
	if err := checkServer(c.Snapshot(), c.tenant, &wanted); err != nil {
		return false, err
	}
	next := server{Stamp: rand.Text()[:16], SinceMs: c.nowMs}
	if old := c.all[wanted.Name]; old != nil {
		if wanted.Key = cmp.Or(wanted.Key, old.Key); wanted == old.Server {
			return false, nil
		}
		if wanted.Region == old.Region && wanted.Position == old.Position && (wanted.Key == old.Key || old.Key == "") {
			next.Stamp, next.SinceMs = old.Stamp, old.SinceMs
		} else {
			c.end(old)
		}
		next.OldSeconds, next.ShortenedMs = old.OldSeconds, old.ShortenedMs
		if wanted.IntervalSeconds < old.IntervalSeconds {
			if c.nowMs > old.ShortenedMs+1000*int64(old.OldSeconds) {
				next.OldSeconds = 0
			}
			next.OldSeconds, next.ShortenedMs = max(next.OldSeconds, old.IntervalSeconds), c.nowMs
		}
	}
	next.Server = wanted
	servers.Put(c.Tx, scoped(c.tenant, next.Name), next)
	c.all[next.Name], c.touched = &next, true
	return true, nil
}

func (c *change) find(name string) (*server, error) {
	if found := c.all[name]; found != nil {
		return found, nil
	}
	return nil, api.Refuse(api.CodeNotFound, "there is no server %.80q", name)
}

func (c *change) remove(old *server) {
	c.end(old)
	servers.Delete(c.Tx, scoped(c.tenant, old.Name))
	delete(c.all, old.Name)
	c.touched = true
}

func (c *change) end(old *server) {
	former := *old
	former.UntilMs = c.nowMs
	formerServers.Put(c.Tx, scoped(c.tenant, old.Stamp), former)
}

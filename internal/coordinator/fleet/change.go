package fleet

import (
	"cmp"
	"crypto/rand"
	"reflect"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
)

// partSize is how many servers and records of their changes are saved together. Verdicts are saved between the parts.
const partSize = 250

// change is one attempt to change a tenant's servers.
type change struct {
	*catalog.Tx
	tenant string
	nowMs  int64
	// all holds the servers as they will be, by name.
	all     map[string]*server
	touched int
	// whole keeps the change in one part.
	whole bool
}

// changeFor saves what edit does for a request, unless it refuses any of it.
func (s *Service) changeFor(r *web.Request, edit func(*change) (any, error)) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		c := s.newChange(tx, r.Tenant)
		answer, err := edit(c)
		if err != nil {
			return nil, err
		}
		return answer, c.finish()
	})
}

func (s *Service) newChange(tx *catalog.Tx, tenant string) *change {
	fleets.Read(tx, tenant)
	return &change{Tx: tx, tenant: tenant, nowMs: s.Ledger.NowMs(), all: serversOf(tx.Snapshot(), tenant)}
}

// touch comes before each server is written.
func (c *change) touch() {
	if c.touched++; c.touched%(partSize/2) == 0 && !c.whole {
		fleets.Put(c.Tx, c.tenant, struct{}{})
		c.Cut()
	}
}

func (c *change) finish() error {
	if c.touched == 0 {
		return nil
	}
	fleets.Put(c.Tx, c.tenant, struct{}{})
	return c.check()
}

func serversOf(snapshot *catalog.Snapshot, tenant string) map[string]*server {
	all := map[string]*server{}
	for _, s := range servers.All(snapshot, scoped(tenant, "")) {
		all[s.Name] = s
	}
	return all
}

// check refuses a fleet in which two servers share a key.
func (c *change) check() error {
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
	if err := checkServer(c.Tx, c.tenant, &wanted); err != nil {
		return false, err
	}
	next := server{Stamp: rand.Text()[:16], SinceMs: c.nowMs}
	old := c.all[wanted.Name]
	if wanted.Data, err = commitmentAfter(wanted.Data, old); err != nil {
		return false, err
	}
	if old != nil {
		if wanted.Key = cmp.Or(wanted.Key, old.Key); reflect.DeepEqual(wanted, old.Server) {
			return false, nil
		}
	}
	if c.touch(); old != nil {
		if wanted.Region == old.Region && wanted.Position == old.Position && (wanted.Key == old.Key || old.Key == "") && wanted.Proof() == old.Proof() {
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
	c.all[next.Name] = &next
	return true, nil
}

func (c *change) find(name string) (*server, error) {
	if found := c.all[name]; found != nil {
		return found, nil
	}
	return nil, api.Refuse(api.CodeNotFound, "there is no server %.80q", name)
}

func (c *change) remove(old *server) {
	c.touch()
	c.end(old)
	servers.Delete(c.Tx, scoped(c.tenant, old.Name))
	delete(c.all, old.Name)
}

func (c *change) end(old *server) {
	former := *old
	former.UntilMs = c.nowMs
	formerServers.Put(c.Tx, formerID(c.tenant, c.nowMs, old.Stamp), former)
}

// Package spread holds back the answer to a change until no coordinator can issue a challenge without it.
//
// A coordinator issues challenges from its own copy of the catalog, which it trusts for catalog.Lease after its last
// read of the ledger. To refuse the verdict later would be too late: the challenge has already sent the prover's address
// to its verifiers. So, as with any lease, the writer waits. Each other coordinator is asked to read the ledger, and the
// change is answered once all have, or else once every lease from before the change has run out.
//
// Neither silence nor a refused connection shows that a coordinator has stopped, so each costs the whole wait.
package spread

import (
	"context"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

const (
	syncPath = "/v1/peer-sync"
	// askAgain is the pause before a coordinator that has failed to answer is asked again.
	askAgain = 250 * time.Millisecond
)

// synced says which coordinator has read the ledger, since an address may lead to another.
type synced struct {
	Name string `json:"name"`
}

// A peer is one machine's coordinator. A successor with its name is another peer.
type peer struct{ name, joined, address string }

// A Spreader is safe for concurrent use.
type Spreader struct {
	id      *identity.Identity
	catalog *catalog.Catalog
	caller  *enrol.Caller

	mu    sync.Mutex
	peers map[peer]bool // It is replaced, and never changed.
	// lastLeft is when a peer was last seen to have left the cluster. It can no longer be asked, but it keeps its lease.
	lastLeft time.Time
	// spread is the latest TermsChanged that every peer is known to have.
	spread time.Time
}

// New returns the spreader of the coordinator with that identity. Call Notice for each snapshot of the catalog.
func New(id *identity.Identity, c *catalog.Catalog) *Spreader {
	return &Spreader{id: id, catalog: c, caller: enrol.NewCaller(id)}
}

// Mount makes the router's changes wait, and adds the route at which other coordinators have this one read the ledger.
func (s *Spreader) Mount(rt *web.Router) {
	rt.AfterChange = s.await
	rt.JSON("POST "+syncPath, web.Public, func(r *web.Request) (any, error) {
		if err := r.NeedCoordinator(); err != nil {
			return nil, err
		}
		_, err := s.catalog.Sync(r.Context())
		return synced{s.id.Name}, err
	})
}

// Close drops its connections.
func (s *Spreader) Close() { s.caller.Reset() }

// Notice takes in which coordinators the catalog has now.
func (s *Spreader) Notice() {
	s.mu.Lock()
	defer s.mu.Unlock()
	peers := map[peer]bool{}
	for _, node := range enrol.WithRole(s.catalog.Snapshot(), identity.Coordinator) {
		if node.Spec.Name != s.id.Name {
			peers[peer{node.Spec.Name, node.Joined, node.Spec.Address}] = true
		}
	}
	for known := range s.peers {
		if !peers[known] {
			s.lastLeft = time.Now()
		}
	}
	s.peers = peers
}

// await returns once every coordinator has the terms that this one has, or can issue no challenge. It goes by the
// catalog and not by what one request wrote, so a repeat that writes nothing waits as the first try did.
func (s *Spreader) await(ctx context.Context) error {
	changed := s.catalog.Snapshot().TermsChanged()
	s.Notice()
	s.mu.Lock()
	peers, lastLeft, spread := s.peers, s.lastLeft, s.spread
	s.mu.Unlock()

	if changed.After(spread) {
		leases, cancel := context.WithDeadline(ctx, changed.Add(catalog.Lease))
		defer cancel()
		var asking sync.WaitGroup
		for p := range peers {
			asking.Go(func() { s.sync(leases, p) })
		}
		asking.Wait()
		if err := ctx.Err(); err != nil {
			return err
		}
		s.mu.Lock()
		s.spread = changed
		s.mu.Unlock()
	}
	return sleep.Until(ctx, lastLeft.Add(catalog.Lease))
}

// sync returns once the peer has read the ledger, or ctx has ended.
func (s *Spreader) sync(ctx context.Context, p peer) {
	for ctx.Err() == nil {
		var answer synced
		err := s.caller.Post(ctx, p.address, syncPath, struct{}{}, &answer)
		if err == nil && answer.Name == p.name {
			return
		}
		_ = sleep.For(ctx, askAgain) // The loop ends with ctx.
	}
}

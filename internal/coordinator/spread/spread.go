// Package spread holds back the answer to a change until no coordinator can issue a challenge without it.
//
// A coordinator issues challenges from its own copy of the catalog, which it trusts for catalog.Lease after its last
// read of the ledger. To refuse the verdict later would be too late: the challenge has already sent the prover's address
// to its verifiers. So, as with any lease, the writer waits. Each other coordinator is asked to read the ledger, and the
// change is answered once all have, or else once every lease from before the change has run out.
//
// Neither silence nor a refused connection shows that a coordinator has stopped, so each costs the whole wait.
// Its clock may even have stood still through that, so its lease is then ended in the catalog too.
package spread

import (
	"cmp"
	"context"
	"slices"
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
	// leastAsk is how long the coordinators are asked even if their leases ran out long ago, so that those which run keep theirs.
	leastAsk = 500 * time.Millisecond
	// endTimeout bounds the wait for the ledger to end leases.
	endTimeout = 5 * time.Second
)

// synced says which coordinator has read the ledger, since an address may lead to another.
type synced struct {
	Name string `json:"name"`
}

// A peer is one machine's coordinator. A successor with its name is another peer.
type peer struct{ name, joined, address string }

// departures are the peers that have left the cluster. They can no longer be asked, but they keep their leases.
type departures struct {
	names []string
	last  time.Time // when the latest was seen to have left
	rev   uint64    // the catalog's then
}

// A Spreader is safe for concurrent use.
type Spreader struct {
	id      *identity.Identity
	catalog *catalog.Catalog
	caller  *enrol.Caller

	mu    sync.Mutex
	peers map[peer]bool // It is replaced, and never changed.
	left  *departures   // Likewise. It is nil once their leases have been ended.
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
	peers, snapshot := map[peer]bool{}, s.catalog.Snapshot()
	for _, node := range enrol.WithRole(snapshot, identity.Coordinator) {
		if node.Spec.Name != s.id.Name {
			peers[peer{node.Spec.Name, node.Joined, node.Spec.Address}] = true
		}
	}
	for known := range s.peers {
		if !peers[known] {
			earlier := cmp.Or(s.left, new(departures)).names
			s.left = &departures{names: slices.Concat(earlier, []string{known.name}), last: time.Now(), rev: snapshot.Revision()}
		}
	}
	s.peers = peers
}

// await returns once every coordinator has the terms that this one has, or can get no verdict on earlier ones. It goes by
// the catalog and not by what one request wrote, so a repeat that writes nothing waits as the first try did.
func (s *Spreader) await(ctx context.Context) error {
	snapshot := s.catalog.Snapshot()
	changed := snapshot.TermsChanged()
	s.Notice()
	s.mu.Lock()
	peers, left, spread := s.peers, s.left, s.spread
	s.mu.Unlock()

	if changed.After(spread) {
		silent := s.syncAll(ctx, peers, max(time.Until(changed.Add(catalog.Lease)), leastAsk))
		if err := cmp.Or(ctx.Err(), s.endLeases(ctx, silent, snapshot.TermsRevision())); err != nil {
			return err
		}
		s.mu.Lock()
		s.spread = changed
		s.mu.Unlock()
	}
	return s.outlast(ctx, left)
}

// syncAll returns the names of the peers that have not read the ledger within the limit.
func (s *Spreader) syncAll(ctx context.Context, peers map[peer]bool, limit time.Duration) (silent []string) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for p := range peers {
		asking.Go(func() {
			if !s.sync(ctx, p) {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, p.name)
			}
		})
	}
	asking.Wait()
	return silent
}

// sync reports whether the peer has read the ledger before ctx has ended.
func (s *Spreader) sync(ctx context.Context, p peer) bool {
	for ctx.Err() == nil {
		var answer synced
		err := s.caller.Post(ctx, p.address, syncPath, struct{}{}, &answer)
		if err == nil && answer.Name == p.name {
			return true
		}
		_ = sleep.For(ctx, askAgain) // The loop ends with ctx.
	}
	return false
}

// outlast waits out the leases of the peers that have left, and ends them.
func (s *Spreader) outlast(ctx context.Context, left *departures) error {
	if left == nil {
		return nil
	}
	if err := sleep.Until(ctx, left.last.Add(catalog.Lease)); err != nil {
		return err
	}
	if err := s.endLeases(ctx, left.names, left.rev); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left == left {
		s.left = nil
	}
	return nil
}

func (s *Spreader) endLeases(ctx context.Context, names []string, rev uint64) error {
	ctx, cancel := context.WithTimeout(ctx, endTimeout)
	defer cancel()
	return s.catalog.EndLeases(ctx, names, rev)
}

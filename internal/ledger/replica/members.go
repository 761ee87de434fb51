package replica

import (
	"fmt"
	"net"
	"strings"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
)

func (e *engine) addMember(_ *call, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	name, addr := string(r.Bytes()), string(r.Rest())
	if host, _, err := net.SplitHostPort(addr); err != nil || host == "" || name == "" || len(request) > entry.MaxName {
		return nil, fmt.Errorf("%w: a replica needs a name and an address such as host:port", entry.ErrInvalid)
	}
	return e.changeMembership(func(membership entry.Membership) (entry.Membership, error) {
		old, isMember := membership.Replica(name)
		switch {
		case old.Addr == addr:
			return membership, nil
		case !isMember && len(membership.Replicas) >= entry.MaxReplicas:
			return membership, fmt.Errorf("%w: a ledger has at most %d replicas", entry.ErrInvalid, entry.MaxReplicas)
		}
		return membership.With(entry.Replica{Name: name, Addr: addr, Learner: old.Learner || !isMember, Suspended: old.Suspended}), nil
	})
}

func (e *engine) removeMember(_ *call, request []byte) ([]byte, error) {
	name := string(request)
	return e.changeMembership(func(membership entry.Membership) (entry.Membership, error) {
		next := membership.Without(name)
		switch {
		case len(next.Replicas) == len(membership.Replicas):
			return membership, nil
		case len(next.Voters()) == 0:
			return membership, fmt.Errorf("%w: %s is the last voter", entry.ErrInvalid, name)
		case !next.CanCommit():
			return membership, fmt.Errorf("%w: without %s too few replicas would be left to make a majority: first remove or start %s",
				entry.ErrInvalid, name, strings.Join(next.Suspended(), " or "))
		case name == e.cfg.Identity.Name:
			e.post(func() { e.node.HandOver() })
			return membership, elsewhere(consensus.ErrNotLeader)
		}
		return next, nil
	})
}

// changeMembership proposes what change makes of the membership, until it has nothing left to change.
func (e *engine) changeMembership(change func(entry.Membership) (entry.Membership, error)) ([]byte, error) {
	for {
		if err := e.linearize(); err != nil {
			return nil, err
		}
		membership := e.store.Applied().Membership
		next, err := change(membership)
		if err != nil || next.Version == membership.Version {
			return membership.Append(nil), err
		}
		p := &proposal{done: make(chan decision, 1)}
		e.post(func() {
			e.noteStatus() // p is abandoned with this term, so the engine must know of it
			at, err := e.node.ProposeMembership(next)
			e.proposals.track(at, err, p)
		})
		if _, err := e.decided(p); err != nil {
			return nil, err
		}
	}
}

package admin

import (
	"context"
	"errors"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

var (
	// turns has one entry, of which only the revision matters.
	turns = catalog.NewKind[struct{}]("stopturn").Unlisted()
	// leaving has, by name, the first certificate of each replica whose removal has begun. Nothing may count on such a replica.
	leaving = catalog.NewKind[string]("leaving").Unlisted()
)

// takeTurn puts the changes that take nodes out of service in one order, so that each is weighed with those before it.
func takeTurn(tx *catalog.Tx) {
	turns.Read(tx, "")
	turns.Put(tx, "", struct{}{})
}

func isLeaving(s *catalog.Snapshot, node *enrol.Node) bool {
	joined, found := leaving.Get(s, node.Spec.Name)
	return found && *joined == node.Joined
}

func (s *service) removeNode(r *web.Request) (any, error) {
	name := r.PathValue("name")
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	node, known := enrol.Nodes.Get(snapshot, name)
	if known && node.Role() == identity.Ledger {
		r.MendsLedger()
		return s.removeReplica(r, name)
	}
	if !known && s.isMember(r.Context(), name) { // A list that came after a recovery has ended only its enrolment.
		r.MendsLedger()
		return done{}, s.setMember(r.Context(), api.NodeSpec{Name: name}, false)
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		node, err := s.removable(r, tx, name)
		if err != nil {
			return nil, err
		} else if node.Role() == identity.Ledger {
			return nil, web.Unavailable(name + " has only just joined")
		}
		return done{}, s.Registry.Remove(tx, node)
	})
}

func (s *service) isMember(ctx context.Context, name string) bool {
	status, _ := s.Replicas.Status(ctx) // With no status there is no member to remove.
	return slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Name == name })
}

// removeReplica takes it out of the ledger first, since it needs its certificate for as long as it is a member.
func (s *service) removeReplica(r *web.Request, name string) (any, error) {
	var node enrol.Node
	repeated, err := r.Begin(func(tx *catalog.Tx) (err error) {
		node, err = s.removable(r, tx, name)
		leaving.Put(tx, name, node.Joined)
		return err
	})
	if err == nil && !repeated {
		err = s.setMember(r.Context(), node.Spec, false)
		if _, refused := errors.AsType[*api.Problem](err); refused {
			err = errors.Join(err, s.Catalog.Update(r.Context(), func(tx *catalog.Tx) error {
				leaving.Delete(tx, name)
				return nil
			}))
		}
	}
	if err != nil {
		return nil, err
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		now, err := enrol.Read(tx, name)
		if err != nil {
			return nil, err
		} else if now.Joined != node.Joined {
			return nil, api.Refuse(api.CodeConflict, "%s was replaced meanwhile", name)
		}
		leaving.Delete(tx, name)
		return done{}, s.Registry.Remove(tx, now)
	})
}

// removable returns the node, unless the request may not remove it.
func (s *service) removable(r *web.Request, tx *catalog.Tx, name string) (enrol.Node, error) {
	takeTurn(tx)
	node, err := enrol.Read(tx, name)
	switch {
	case err != nil:
		return node, err
	case name == s.Identity.Name:
		return node, web.Unavailable("a coordinator cannot remove itself: ask another")
	case forced(r):
		return node, nil
	}
	return node, s.checkRemoval(r.Context(), &node)
}

// checkRemoval refuses to remove a node that the service, or a check in flight, depends on.
func (s *service) checkRemoval(ctx context.Context, node *enrol.Node) error {
	name, look := node.Spec.Name, s.look
	if node.Role() == identity.Verifier {
		look = s.steadyLook
	}
	view, err := look(ctx)
	if err != nil {
		return err
	}
	if impact := s.impact(ctx, view, api.Proposal{Stop: []string{name}}); !impact.Safe {
		return refuseImpact(impact)
	} else if err := s.checkWithout(ctx, view, name); err != nil {
		return err
	}
	if node.Role() == identity.Coordinator {
		return view.refuseStranding(name)
	}
	i := slices.IndexFunc(view.Verifiers, func(v api.VerifierStatus) bool { return v.Name == name })
	if i < 0 || !view.Verifiers[i].Up {
		return nil
	}
	if !view.Verifiers[i].Draining {
		return api.Refuse(api.CodeConflict, "%s is running and not drained: drain it first", name)
	}
	return s.waitUntil(node.DrainedAt.Add(api.ChallengeLife), "challenges that name "+name+" may still be in flight")
}

// checkReplacement refuses to end a replica that the ledger cannot do without.
func (s *service) checkReplacement(ctx context.Context, tx *catalog.Tx, old *enrol.Node) error {
	if old.Role() != identity.Ledger {
		return nil
	}
	takeTurn(tx)
	view, err := s.look(ctx)
	if err != nil {
		return err
	}
	return view.refuseReplacing(old.Spec.Name)
}

func (v *view) refuseReplacing(name string) error {
	const remedy = ": mend that first, or make the token with --force"
	harm := v.ledgerHarm([]string{name})
	if harm == "" {
		return nil
	} else if slices.ContainsFunc(v.Replicas, func(r api.ReplicaStatus) bool { return r.Name == name && r.Problem == "" }) {
		return api.Refuse(api.CodeConflict, "%s works, and without it %s"+remedy, name, harm)
	}
	// A majority has just served this request, so this coordinator is wrong about some replica, and it may be this one.
	return web.Unavailable(name + " may still vote, and without it, as far as " + v.Coordinator + " can tell, " + harm + remedy)
}

package admin

import (
	"errors"
	"fmt"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
)

// refuseJoiningMetros refuses a cluster version, or new descriptions of nodes, by which metros would become one and leave
// a region with too few.
func (s *service) refuseJoiningMetros(snapshot *catalog.Snapshot, active version.Cluster, changed ...api.NodeSpec) error {
	if slices.ContainsFunc(changed, func(spec api.NodeSpec) bool { return spec.Role != string(identity.Verifier) }) {
		return nil
	}
	v, err := s.lookAtVerifiers(snapshot)
	if err != nil {
		return err
	}
	return v.refuseBesideInvited(active, s.Registry.Invited(snapshot), changed...)
}

// refuseBesideInvited weighs a change both without the verifiers that are invited and with them, since a join is not refused.
// A loss that those would bring by themselves stops no change of a node, which may be what mends the cluster.
func (v *view) refuseBesideInvited(active version.Cluster, open []api.OpenInvitation, changed ...api.NodeSpec) error {
	var invited []api.NodeSpec
	var names []string
	for _, invitation := range open {
		node := invitation.Node
		if node.Role == string(identity.Verifier) && !slices.ContainsFunc(changed, func(c api.NodeSpec) bool { return c.Name == node.Name }) {
			invited, names = append(invited, node), append(names, node.Name)
		}
	}
	if err := v.refuseJoiningMetros(active, changed...); err != nil || len(invited) == 0 {
		return err
	}
	lostAnyway := len(changed) > 0 && v.refuseJoiningMetros(active, invited...) != nil
	var refusal *api.Problem
	if !lostAnyway && errors.As(v.refuseJoiningMetros(active, slices.Concat(invited, changed)...), &refusal) {
		return api.Refuse(api.CodeConflict, "with the open invitations of %s, %s", some(names), refusal.Detail)
	}
	return nil
}

// refuseJoiningMetros counts every listed verifier, because those that are down or drained can return. A verifier that moves
// counts at both of its places, so that only the joining of metros is refused here.
func (v *view) refuseJoiningMetros(active version.Cluster, changed ...api.NodeSpec) error {
	before := *v
	before.serving = slices.Clone(v.listed)
	grown := before
	for _, spec := range changed {
		grown.serving = append(grown.serving, v.relisted(spec))
	}
	after := grown.withMetros(enrol.MetrosAt(active, v.snapshot, changed...))
	var joins []string
	for i, l := range before.serving {
		if joined := after.serving[i].Metro; joined != l.Metro {
			joins = append(joins, fmt.Sprintf("%q as %q", l.Metro, joined))
		}
	}
	if len(joins) == 0 {
		return nil
	}
	lost := newly(before.unsurrounded(), after.unsurrounded())
	for _, held := range v.heldTenants() {
		lost = held.add(lost, newly(held.view(&before, nil).unsurrounded(), held.view(after, changed).unsurrounded()))
	}
	if len(lost) == 0 {
		return nil
	}
	slices.Sort(joins)
	return api.Refuse(api.CodeConflict, "that would count %s, which leaves too few metros for %s: first add a verifier in another metro",
		some(slices.Compact(joins)), some(lost))
}

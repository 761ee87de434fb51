package admin

import (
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
	return v.refuseJoiningMetros(active, changed...)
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
	lost := newly(before.unsurrounded(), after.unsurrounded())
	for _, held := range v.heldTenants() {
		lost = held.add(lost, newly(held.view(&before, nil).unsurrounded(), held.view(after, changed).unsurrounded()))
	}
	var joins []string
	for i, l := range before.serving {
		if joined := after.serving[i].Metro; joined != l.Metro {
			joins = append(joins, fmt.Sprintf("%q as %q", l.Metro, joined))
		}
	}
	if len(lost) == 0 || len(joins) == 0 {
		return nil
	}
	slices.Sort(joins)
	return api.Refuse(api.CodeConflict, "that would count %s, which leaves too few metros for %s: first add a verifier in another metro",
		some(slices.Compact(joins)), some(lost))
}

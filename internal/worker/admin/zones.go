package admin

import (
	"cmp"
	"maps"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

// zones says whether the cluster, as it is now, would survive the loss of each zone. Nodes that name none may all be
// in one place, and are taken to be.
func (v *view) zones(anchors map[string][]string) (zones []api.ZoneStatus) {
	inZones := slices.Concat(enrol.WithRole(v.snapshot, identity.Coordinator), enrol.WithRole(v.snapshot, identity.Ledger))
	slices.SortFunc(inZones, func(a, b *enrol.Node) int { return cmp.Compare(a.Spec.Name, b.Spec.Name) })
	var typed []string
	for _, node := range inZones {
		typed = append(typed, node.Spec.Zone)
	}
	usual, members := spelling.Usual(typed), map[string][]string{}
	for _, node := range inZones {
		zone := usual.Of(node.Spec.Zone)
		members[zone] = append(members[zone], node.Spec.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		nodes := members[name]
		reasons := slices.DeleteFunc([]string{v.ledgerHarm(nodes), v.coordinatorHarm(api.Proposal{Stop: nodes}, anchors)}, func(harm string) bool { return harm == "" })
		zones = append(zones, api.ZoneStatus{Name: name, Nodes: nodes, SafeToLose: len(reasons) == 0, Reasons: reasons})
	}
	return zones
}

// failureTolerance takes the worst case, since replicas that do not all hear each other are not alike.
func (v *view) failureTolerance() *api.FailureTolerance {
	var working []string
	for _, r := range v.Replicas {
		if r.Problem == "" {
			working = append(working, r.Name)
		}
	}
	tolerance := &api.FailureTolerance{Replicas: len(working)}
	for chosen := 1; chosen < 1<<len(working); chosen++ { // A ledger has at most nine.
		var failed []string
		for i, name := range working {
			if chosen>>i&1 == 1 {
				failed = append(failed, name)
			}
		}
		if v.ledgerHarm(failed) != "" {
			tolerance.Replicas = min(tolerance.Replicas, len(failed)-1)
		}
	}
	ready := slices.DeleteFunc(slices.Clone(v.Coordinators), func(c api.CoordinatorStatus) bool { return !c.Ready })
	tolerance.Coordinators = max(len(ready)-1, 0)
	return tolerance
}

func (s *service) editNode(r *web.Request) (any, error) {
	var spec api.NodeSpec
	if err := r.Decode(&spec, maxBodyBytes); err != nil {
		return nil, err
	}
	if spec.Name != r.PathValue("name") {
		return nil, api.Refuse(api.CodeBadRequest, "a node cannot be renamed: the path and the body must name the same one")
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		takeTurn(tx)
		old, _ := enrol.Nodes.Read(tx, spec.Name)
		err := enrol.Edit(tx, spec)
		if err == nil && enrol.Moves(old.Spec, spec) {
			err = s.checkInterruption(r, tx, spec.Name)
		}
		if err == nil && enrol.Moves(old.Spec, spec) && !forced(r) {
			err = s.refuseJoiningMetros(tx.Snapshot(), tx.Version(), spec)
		}
		return done{}, err
	})
}

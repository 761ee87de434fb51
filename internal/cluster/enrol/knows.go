package enrol

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
)

// A node checks in only at the addresses that it has saved. The catalog keeps those, so that the removal of a coordinator
// strands no node, even one that is off.

// knownBy returns the addresses of those coordinators that a node says it has saved. A nil list stands for all of
// them, since a new node is told so. Coordinators read the catalog, and need none.
func knownBy(role identity.Role, saved []string, coordinators []*Node) (addrs []string) {
	for _, c := range coordinators {
		if role != identity.Coordinator && (saved == nil || slices.Contains(saved, c.Spec.Address)) {
			addrs = append(addrs, c.Spec.Address)
		}
	}
	slices.Sort(addrs)
	return addrs
}

// knownIn is knownBy for the coordinators of a snapshot.
func (r *Registry) knownIn(s *catalog.Snapshot, role identity.Role, saved []string) []string {
	if last := r.board.Load(); last != nil && last.of == s {
		return knownBy(role, saved, last.coordinators)
	}
	return knownBy(role, saved, WithRole(s, identity.Coordinator))
}

// putFounders stores nodes that were made together, and so know each other.
func putFounders(tx *catalog.Tx, nodes []Node, settings *catalog.Settings) {
	var coordinators []*Node
	var specs []api.NodeSpec
	for _, node := range nodes {
		specs = append(specs, node.Spec)
		if node.Role() == identity.Coordinator {
			coordinators = append(coordinators, &node)
		}
	}
	metros := UsualMetros(tx.Snapshot(), specs...)
	for _, node := range nodes {
		node.Knows = knownBy(node.Role(), nil, coordinators)
		Nodes.Put(tx, node.Spec.Name, node)
		if node.Role() == identity.Verifier {
			node.Spec.Metro = metros.Of(node.Spec.Metro) // The snapshot has none of the others yet.
			list(tx, &node, settings, true)
		}
	}
}

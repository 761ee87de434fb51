package enrol

import (
	"net"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
)

// CheckEdit refuses a change to a node's description that only a new node or a new machine can make.
func CheckEdit(old, spec api.NodeSpec) error {
	if err := checkSuccessor(old, spec); err != nil {
		return err
	}
	// The old machine has the same keys, so it could pass the survey for the new one. Once restarted, it listens on any new port too.
	peers := hostOf(spec.PeerUDP)
	if hostOf(old.Address) != hostOf(spec.Address) && peers != "" && (peers == hostOf(old.PeerUDP) || peers == hostOf(old.Address)) {
		return api.Refuse(api.CodeConflict, "%s has a new host, but its peer_udp %s may still lead to the old machine: change that too, "+
			"or leave it out. If it is the same machine, put it back in a second edit", old.Name, spec.PeerUDP)
	}
	return nil
}

// checkSuccessor refuses a description that not even a machine which replaces the node can have.
func checkSuccessor(old, spec api.NodeSpec) error {
	switch {
	case old.Role != spec.Role:
		return api.Refuse(api.CodeConflict, "%s is a %s node, and cannot become a %s node: give the new one another name", old.Name, old.Role, spec.Role)
	case old.Role != string(identity.Verifier) && (old.Address != spec.Address || old.NodeAddress != spec.NodeAddress):
		return api.Refuse(api.CodeConflict, "a %s node keeps its addresses: add one under a new name, then remove %s", old.Role, old.Name)
	case old.Spare != spec.Spare:
		return api.Refuse(api.CodeConflict, "spare is %v for %s, and changes only when a spare takes a dead replica's place", old.Spare, old.Name)
	}
	return CheckSpec(spec)
}

// Moves reports whether a verifier's new description may be of another place than the one that was surveyed.
func Moves(old, spec api.NodeSpec) bool {
	return old.Position != spec.Position || old.ErrorKm != spec.ErrorKm || hostOf(old.Address) != hostOf(spec.Address)
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // CheckSpec has passed it, or it is empty.
	return host
}

// Edit changes what is said of a node, which hears of it at its next check-in. A verifier that Moves is
// surveyed again, and a node with new host names gets a new certificate.
func Edit(tx *catalog.Tx, spec api.NodeSpec) error {
	node, err := Read(tx, spec.Name)
	if err != nil {
		return err
	}
	if err := CheckEdit(node.Spec, spec); err != nil {
		return err
	}
	for _, other := range Nodes.All(tx.Snapshot(), "") {
		if err := CheckApart(spec, other.Spec); err != nil {
			return err
		}
	}
	if !slices.Equal(publicHosts(node.Spec), publicHosts(spec)) {
		for i := range node.Certificates {
			node.Certificates[i].Stale = true
		}
	}
	tx.Describe("changed the description of the node %s", spec.Name)
	node.Spec = spec
	Nodes.Put(tx, spec.Name, node)
	if node.Role() == identity.Verifier {
		settings, _ := catalog.Cluster.Get(tx.Snapshot(), catalog.SettingsID)
		list(tx, &node, settings, false)
	}
	return nil
}

package enrol

import (
	"maps"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// Cluster is what a node must know of the rest. Nothing in it is secret.
type Cluster struct {
	// Version is the cluster version. 0.5.1 does not say.
	Version version.Cluster `json:"version,omitzero"`
	Speed   float64         `json:"speed"`
	// Authorities holds the trusted certificates, as PEM.
	Authorities string `json:"authorities"`
	// Revoked holds the fingerprints of revoked certificates that the node could be shown.
	Revoked []string `json:"revoked,omitempty"`
	// Coordinators are their HTTPS addresses, and Heartbeats their addresses for verifiers.
	Coordinators []string `json:"coordinators"`
	Heartbeats   []string `json:"heartbeats"`
	// Replicas holds their addresses by name. Verifiers are not told.
	Replicas map[string]string `json:"replicas,omitempty"`
}

// Equal reports whether the two say the same.
func (c Cluster) Equal(other Cluster) bool {
	return c.Version == other.Version && c.Speed == other.Speed && c.Authorities == other.Authorities && slices.Equal(c.Revoked, other.Revoked) &&
		slices.Equal(c.Coordinators, other.Coordinators) && slices.Equal(c.Heartbeats, other.Heartbeats) &&
		maps.Equal(c.Replicas, other.Replicas)
}

// Describe returns the cluster that has these nodes, as told to a node with that role.
func Describe(role identity.Role, active version.Cluster, speed float64, keys *keyring.Keys, nodes []api.NodeSpec) (Cluster, error) {
	trusted, err := keys.Trusted()
	c := Cluster{Version: active, Speed: speed, Authorities: string(identity.EncodeCertificates(trusted...))}
	if role != identity.Verifier {
		c.Replicas = map[string]string{}
	}
	for _, node := range nodes {
		switch {
		case node.Role == string(identity.Coordinator):
			c.Coordinators = append(c.Coordinators, node.Address)
			c.Heartbeats = append(c.Heartbeats, node.NodeAddress)
		case node.Role == string(identity.Ledger) && role != identity.Verifier:
			c.Replicas[node.Name] = node.Address
		}
	}
	return c, err
}

// A board holds each role's Cluster for one snapshot, as every node asks every few seconds.
type board struct {
	of           *catalog.Snapshot
	byRole       map[identity.Role]Cluster
	coordinators []*Node
}

func (r *Registry) cluster(s *catalog.Snapshot, role identity.Role) (Cluster, error) {
	if last := r.board.Load(); last != nil && last.of == s {
		return last.byRole[role], nil
	}
	keys, err := r.Keys(s)
	if err != nil {
		return Cluster{}, err
	}
	settings, _ := catalog.Cluster.Get(s, catalog.SettingsID)
	var specs []api.NodeSpec
	for _, node := range Nodes.All(s, "") {
		specs = append(specs, node.Spec)
	}
	next := &board{of: s, byRole: map[identity.Role]Cluster{}, coordinators: WithRole(s, identity.Coordinator)}
	for _, reader := range []identity.Role{identity.Verifier, identity.Coordinator, identity.Ledger} {
		// A stopped ledger from before the floor is being raised to it.
		c, err := Describe(reader, max(s.Version(), version.Floor), settings.Speed, keys, specs)
		if err != nil {
			return c, err
		}
		c.Revoked = RevokedFor(s, reader)
		next.byRole[reader] = c
	}
	r.board.Store(next)
	return next.byRole[role], nil
}

// RevokedFor returns the Revoked of a node with that role.
func RevokedFor(s *catalog.Snapshot, role identity.Role) (fingerprints []string) {
	for fingerprint, revoked := range revocations.All(s, "") {
		if talk(role, revoked.Role) {
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	return fingerprints
}

// talk reports whether nodes with these roles ever connect over TLS.
func talk(a, b identity.Role) bool {
	return a == identity.Coordinator || b == identity.Coordinator || a == identity.Ledger && b == identity.Ledger
}

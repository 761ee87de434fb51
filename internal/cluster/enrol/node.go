// Package enrol keeps the catalog's record of the cluster's nodes: it admits them, issues and
// renews their certificates, and tells them whom to trust.
package enrol

import (
	"crypto/ecdsa"
	"crypto/x509"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

const (
	nodeKind       = "node"
	revocationKind = "revocation"
)

var (
	// Nodes are kept by name.
	Nodes = catalog.NewKind[Node](nodeKind)

	// revocations are kept by the certificate's fingerprint.
	revocations = catalog.NewKind[revocation](revocationKind)
)

// Node is a member of the cluster.
type Node struct {
	Spec api.NodeSpec `json:"spec"`
	// Joined is the fingerprint of its first certificate, which tells it from a successor with its name. 0.3.0 kept none.
	Joined string `json:"joined,omitzero"`
	// Token is the hash of the join token that it used, if any. 0.3.0 kept none.
	Token string `json:"token,omitzero"`
	// JoinKey is the JoinRequest.CertificateKey that came with the token. 0.4.0 kept none.
	JoinKey []byte `json:"join_key,omitzero"`
	// PublicKey is a verifier's report key, or the key that a coordinator's copy of the keyring
	// is encrypted to. StaleKey asks the node for another.
	PublicKey []byte `json:"public_key,omitzero"`
	StaleKey  bool   `json:"stale_key,omitzero"`
	// Certificates are those that are still good, oldest first. InUse is the last that it showed.
	Certificates []Certificate `json:"certificates"`
	InUse        Certificate   `json:"in_use"`
	// Offered is the last certificate that it was given, until it uses it. A node that asks again for the same key gets it again.
	Offered []byte `json:"offered,omitzero"`
	// Rotations names each time that it retired its keys, by the start of the next certificate's fingerprint.
	Rotations []string `json:"rotations,omitempty"`
	// Trusts holds the ids of the authorities that it last said it trusts.
	Trusts []string `json:"trusts"`
	// Knows holds the coordinators' addresses that a replica or verifier last said it has saved, in order. 0.4.0 kept none.
	Knows []string `json:"knows,omitempty"`
	// DrainedAt is when a verifier was last drained or undrained.
	DrainedAt time.Time `json:"drained_at,omitzero"`
}

// Certificate is what the catalog keeps of a node's certificate.
type Certificate struct {
	Fingerprint string    `json:"fingerprint"`
	Authority   string    `json:"authority"`
	Expires     time.Time `json:"expires"`
	// From is the fingerprint of the certificate with which it was earned. A node's first has none, and 0.4.0 kept none.
	From string `json:"from,omitzero"`
	// Stale has it revoked as soon as the node uses a newer one.
	Stale bool `json:"stale,omitzero"`
}

type revocation struct {
	Role    identity.Role `json:"role"`
	Expires time.Time     `json:"expires"`
}

// NewNode returns the entry of a node that has just been given its first certificate.
func NewNode(spec api.NodeSpec, publicKey []byte, cert *x509.Certificate, keys *keyring.Keys) Node {
	first := describe(cert, keys.Active(api.KeyAuthority).ID)
	return Node{Spec: spec, Joined: first.Fingerprint, PublicKey: publicKey, Certificates: []Certificate{first}, InUse: first, Trusts: keys.TrustedIDs()}
}

func describe(cert *x509.Certificate, authority string) Certificate {
	return Certificate{Fingerprint: identity.Fingerprint(cert), Authority: authority, Expires: cert.NotAfter}
}

// Role returns the node's role.
func (n *Node) Role() identity.Role { return identity.Role(n.Spec.Role) }

// Rotating reports whether the node has yet to replace keys that it was told to.
func (n *Node) Rotating() bool {
	return n.StaleKey || slices.ContainsFunc(n.Certificates, isStale)
}

// KeyInForce returns PublicKey as it stands where it is used. Only a thief makes the two differ.
func (n *Node) KeyInForce(s *catalog.Snapshot, keys *keyring.Keys) []byte {
	if n.Role() != identity.Verifier {
		return keys.Readers[n.Spec.Name]
	}
	verifier, found := catalog.Verifiers.Get(s, n.Spec.Name)
	if !found {
		return nil
	}
	listing, found := catalog.Listings.Get(s, verifier.Listing)
	if !found {
		return nil
	}
	key, _ := sig.ParsePublicKey(listing.Key) // One that is none matches no machine's.
	return key[:]
}

// WithRole returns the nodes that have a role, in the order of their names.
func WithRole(s *catalog.Snapshot, role identity.Role) []*Node {
	var nodes []*Node
	for _, node := range Nodes.All(s, "") {
		if node.Role() == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Read returns the node for a change, or the problem that there is none.
func Read(tx *catalog.Tx, name string) (Node, error) {
	node, ok := Nodes.Read(tx, name)
	if !ok {
		return node, api.Refuse(api.CodeNotFound, "there is no node %.80q", name)
	}
	node.Certificates = slices.Clone(node.Certificates)
	return node, nil
}

// Issue certifies a node's key with the active authority.
func Issue(keys *keyring.Keys, spec api.NodeSpec, key *ecdsa.PublicKey) (*x509.Certificate, error) {
	authority, err := keys.Authority()
	if err != nil {
		return nil, err
	}
	return authority.Issue(identity.Role(spec.Role), spec.Name, publicHosts(spec), key)
}

// list stores a verifier's place in the fleet. The survey has passed one machine in one place, so another machine, address
// or position starts on probation. A quarantine ends only with a listing that allows some place which the old one did not.
func list(tx *catalog.Tx, node *Node, settings *catalog.Settings, newMachine bool) {
	spec := node.Spec
	verifier, known := catalog.Verifiers.Read(tx, spec.Name)
	restarts := !known
	if old, _ := catalog.Listings.Get(tx.Snapshot(), verifier.Listing); verifier.Standing == catalog.SetAside {
		restarts = old.Position != spec.Position || old.ErrorKm < spec.ErrorKm
	} else if known {
		restarts = newMachine || Moves(api.NodeSpec{Position: old.Position, ErrorKm: old.ErrorKm, Address: verifier.UDP}, spec)
	}
	if restarts {
		verifier.Doubt(tx)
		verifier.SetStanding(tx, settings.FirstStanding(spec.PeerUDP))
		verifier.Note = ""
	}
	if newMachine || !known {
		catalog.ForgetDisputes(tx, spec.Name)
	}
	verifier.UDP, verifier.WebSocket, verifier.PeerUDP = spec.Address, spec.WebSocket, spec.PeerUDP
	verifier.Country = spec.Country
	verifier.Listing = catalog.PutListing(tx, api.Listing{
		Verifier: spec.Name, Metro: UsualMetros(tx.Snapshot(), spec).Of(spec.Metro), Position: spec.Position, ErrorKm: spec.ErrorKm,
		Key: sig.PublicKey(node.PublicKey).String(),
	}, tx.Now())
	catalog.Verifiers.Put(tx, spec.Name, verifier)
}

// revoke refuses those of the node's certificates that match from now on, and forgets
// revocations that have outlived their certificates.
func revoke(tx *catalog.Tx, node *Node, match func(Certificate) bool) {
	for fingerprint, r := range revocations.All(tx.Snapshot(), "") {
		if longExpired(tx, r.Expires) {
			revocations.Delete(tx, fingerprint)
		}
	}
	node.Certificates = slices.DeleteFunc(node.Certificates, func(c Certificate) bool {
		if match(c) {
			tx.Describe("revoked a certificate of the node %s", node.Spec.Name)
			revocations.Put(tx, c.Fingerprint, revocation{Role: node.Role(), Expires: c.Expires})
		}
		return match(c)
	})
}

// longExpired reports whether no node would still accept a certificate, by the ledger's clock and by this one.
func longExpired(tx *catalog.Tx, expires time.Time) bool {
	return min(tx.Now().Sub(expires), time.Since(expires)) > identity.Backdate
}

func every(Certificate) bool { return true }

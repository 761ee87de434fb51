// Package identity gives each node a certificate that states its name and
// role, and connects nodes over mutual TLS. What a node may do follows from
// the role in its certificate, never from its address.
package identity

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/keyfile"
)

// A Role is the kind of a node.
type Role string

// The roles.
const (
	Verifier    Role = "verifier"
	Coordinator Role = "coordinator"
	Ledger      Role = "ledger"
)

// ParseRole checks that s names a role.
func ParseRole(s string) (Role, error) {
	if role := Role(s); role == Verifier || role == Coordinator || role == Ledger {
		return role, nil
	}
	return "", fmt.Errorf("%q is not a role: use verifier, coordinator or ledger", s)
}

// serverName is what a node asks for when it dials a node of this role. The
// top-level domain is reserved, so no real host has the name.
func (r Role) serverName() string { return string(r) + ".regioncheck.invalid" }

// The files of an identity in a credentials folder.
const (
	pairFile = "node.pem"

	// TrustFile holds the authorities that the node trusts.
	TrustFile = "ca.pem"
)

// An Identity is one node's key and certificate, with the authorities that it
// trusts. All three can be replaced while it is in use.
type Identity struct {
	Name string
	Role Role

	// SourceIP, if set before the first Dial, is where connections come from.
	SourceIP netip.Addr

	// Version is the cluster version, as far as the node has heard.
	Version version.Known
	// SavedVersion is what the node's folder had when this was loaded from it.
	SavedVersion version.Cluster

	current atomic.Pointer[credentials]
	// revoked is what the coordinators have told the node, and revokedInLedger what a replica has read in its own copy.
	revoked, revokedInLedger atomic.Pointer[func(fingerprint string) bool]
	date                     atomic.Pointer[knownDate]
	// earliestHeard is the date, of all that it has heard, that makes it earliest now.
	earliestHeard atomic.Pointer[knownDate]
}

// credentials is never changed once it is published.
type credentials struct {
	cert     *x509.Certificate
	key      *ecdsa.PrivateKey
	trusted  []*x509.Certificate
	roots    *x509.CertPool
	sessions *sessions
}

func (c *credentials) pair() *tls.Certificate {
	return &tls.Certificate{Certificate: [][]byte{c.cert.Raw}, PrivateKey: c.key, Leaf: c.cert}
}

// New returns the identity that cert states.
func New(cert *x509.Certificate, key *ecdsa.PrivateKey, trusted []*x509.Certificate) (*Identity, error) {
	self, err := peerFrom(cert)
	if err != nil {
		return nil, err
	}
	id := &Identity{Name: self.Name, Role: self.Role}
	c, err := id.assemble(cert, key, trusted)
	if err != nil {
		return nil, err
	}
	id.current.Store(c)
	return id, nil
}

// Load reads the identity in a credentials folder.
func Load(dir string) (*Identity, error) {
	encoded, err := keyfile.Read(filepath.Join(dir, pairFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no credentials: make them with regioncheck init or regioncheck join", dir)
	} else if err != nil {
		return nil, err
	}
	cert, key, err := parsePair(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, pairFile), err)
	}
	if encoded, err = os.ReadFile(filepath.Join(dir, TrustFile)); err != nil {
		return nil, err
	}
	trusted, err := ParseCertificates(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, TrustFile), err)
	}
	return New(cert, key, trusted)
}

// Become takes up the credentials that another process has saved for the same node.
func (id *Identity) Become(saved *Identity) { id.current.Store(saved.current.Load()) }

// Save writes the identity to a credentials folder.
func (id *Identity) Save(dir string) error {
	c := id.current.Load()
	return errors.Join(id.Trust(dir, c.trusted), id.Renew(dir, c.cert, c.key))
}

// Renew saves a certificate for the same node to a credentials folder, and then
// makes new connections use it. Call it and Trust from one goroutine.
func (id *Identity) Renew(dir string, cert *x509.Certificate, key *ecdsa.PrivateKey) error {
	c, err := id.assemble(cert, key, id.Trusted())
	if err != nil {
		return err
	}
	encoded, err := encodePair(cert, key)
	if err != nil {
		return err
	}
	return id.adopt(c, filepath.Join(dir, pairFile), encoded)
}

// Trust saves the authorities to a credentials folder, and then trusts only them.
func (id *Identity) Trust(dir string, trusted []*x509.Certificate) error {
	old := id.current.Load()
	c, err := id.assemble(old.cert, old.key, trusted)
	if err != nil {
		return err
	}
	return id.adopt(c, filepath.Join(dir, TrustFile), EncodeCertificates(trusted...))
}

// Narrow stops trusting every authority but these at once, and saves nothing. It adds none, since a restart would forget it.
func (id *Identity) Narrow(to []*x509.Certificate) error {
	old := id.current.Load()
	c, err := id.assemble(old.cert, old.key, slices.DeleteFunc(slices.Clone(old.trusted), func(a *x509.Certificate) bool {
		return !slices.ContainsFunc(to, a.Equal)
	}))
	if err == nil {
		id.current.Store(c)
	}
	return err
}

func (id *Identity) adopt(c *credentials, path string, content []byte) error {
	err := keyfile.Write(path, content)
	if err == nil {
		id.current.Store(c)
	}
	return err
}

func (id *Identity) assemble(cert *x509.Certificate, key *ecdsa.PrivateKey, trusted []*x509.Certificate) (*credentials, error) {
	self, err := peerFrom(cert)
	switch {
	case err != nil:
		return nil, err
	case self.Name != id.Name || self.Role != id.Role:
		return nil, fmt.Errorf("the certificate is for %s %s, not %s %s", self.Role, self.Name, id.Role, id.Name)
	case !key.PublicKey.Equal(cert.PublicKey):
		return nil, errors.New("the certificate is for another key")
	}
	roots := x509.NewCertPool()
	for _, authority := range trusted {
		roots.AddCert(authority)
	}
	return &credentials{cert: cert, key: key, trusted: slices.Clone(trusted), roots: roots, sessions: newSessions()}, nil
}

// Self returns the node as its peers see it.
func (id *Identity) Self() Peer {
	return Peer{Name: id.Name, Role: id.Role, Fingerprint: Fingerprint(id.Certificate())}
}

// Certificate returns the node's current certificate.
func (id *Identity) Certificate() *x509.Certificate { return id.current.Load().cert }

// Trusted returns the authorities that the node trusts. Callers must not change the slice.
func (id *Identity) Trusted() []*x509.Certificate { return id.current.Load().trusted }

// SetRevoked says which certificates to refuse. Open connections to their
// holders are closed within a second or so. The function is called from many
// goroutines and must be quick.
func (id *Identity) SetRevoked(revoked func(fingerprint string) bool) { id.revoked.Store(&revoked) }

// SetRevokedInLedger is like SetRevoked, and adds to it.
func (id *Identity) SetRevokedInLedger(revoked func(fingerprint string) bool) {
	id.revokedInLedger.Store(&revoked)
}

func (id *Identity) isRevoked(fingerprint string) bool {
	told, read := id.revoked.Load(), id.revokedInLedger.Load()
	return told != nil && (*told)(fingerprint) || read != nil && (*read)(fingerprint)
}

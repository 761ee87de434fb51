package enrol

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"reflect"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
)

// JoinPath takes a JoinRequest and answers with a Welcome.
const JoinPath = "/v1/join"

// JoinRequest trades a token for a certificate. The private keys never leave the machine.
type JoinRequest struct {
	Token string `json:"token"`
	// CertificateKey is a P-256 point, uncompressed.
	CertificateKey []byte `json:"certificate_key"`
	// The machine does not know its role yet, so it offers a key for each that needs one.
	ReportKey sig.PublicKey `json:"report_key"`
	ReaderKey []byte        `json:"reader_key"`
}

// Welcome answers a JoinRequest.
type Welcome struct {
	Spec        api.NodeSpec `json:"spec"`
	Certificate []byte       `json:"certificate"`
	Cluster     Cluster      `json:"cluster"`
	// Unarchived says that the node replaces another, whose revocation the archive or most replicas do not have yet.
	// The new node gets its certificate even so, since a cluster must be mended while its bucket is down.
	Unarchived bool `json:"unarchived,omitzero"`
}

var errBadToken = api.Refuse(api.CodeUnauthorized, "the join token is unknown, revoked, expired, used or older than a restore")

// Join admits the bearer of a token. Repeating a request gets the same certificate.
// mayReplace can refuse to end a node, unless the invitation was forced.
func (r *Registry) Join(ctx context.Context, request JoinRequest, mayReplace func(*catalog.Tx, *Node) error) (Welcome, error) {
	var welcome Welcome
	key, err := parseKey(request.CertificateKey)
	if err != nil {
		return welcome, err
	}
	id := catalog.HashSecret(request.Token)
	var replaces bool
	err = r.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		t, ok := tokens.Read(tx, id)
		if !ok || tx.Now().After(t.Expires) {
			return errBadToken
		}
		if t.Issued == nil {
			if t.guardMaker(tx); !r.works(tx.Snapshot(), id, &t) {
				return errBadToken
			}
			if t.Issued, err = r.admit(tx, &t, key, request, mayReplace); err != nil {
				return err
			}
			tokens.Put(tx, id, t)
		} else if cert, err := x509.ParseCertificate(t.Issued); err != nil || !key.Equal(cert.PublicKey) {
			return errBadToken
		}
		replaces = t.Replace
		welcome.Spec, welcome.Certificate = t.Spec, t.Issued
		return nil
	})
	if err == nil {
		welcome.Cluster, err = r.cluster(r.Catalog.Snapshot(), identity.Role(welcome.Spec.Role))
		r.reports.note(welcome.Spec.Name, Report{})
		welcome.Unarchived = replaces && !r.revocationLasts(ctx, identity.Role(welcome.Spec.Role))
	}
	return welcome, err
}

// archivePatience leaves time for the rest of a join's request.
const archivePatience = 3 * time.Second

// revocationLasts reports whether the archive has it soon, and most replicas do. A replica's cannot wait for a restored ledger's other replicas.
func (r *Registry) revocationLasts(ctx context.Context, of identity.Role) bool {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	if r.Catalog.AwaitArchive(ctx) != nil {
		return false
	}
	onAMinority, err := r.Catalog.OnAMinority(ctx)
	return of == identity.Ledger || err == nil && !onAMinority
}

// admit stores a new node and returns its certificate.
func (r *Registry) admit(tx *catalog.Tx, t *token, key *ecdsa.PublicKey, request JoinRequest, mayReplace func(*catalog.Tx, *Node) error) ([]byte, error) {
	if now, found := Nodes.Read(tx, t.Spec.Name); found && t.Replace && now.Spec.Role == t.Spec.Role && !reflect.DeepEqual(t.Was, &now.Spec) {
		t.Spec = now.Spec // It was edited after the invitation.
	}
	old, err := t.predecessor(tx)
	if err != nil {
		return nil, err
	}
	if t.Replace {
		if old.Spec.Name == r.Name { // It could not answer afterwards, and may be the last that can open the keyring.
			return nil, api.RetryLater(api.CodeUnavailable, time.Second/2, "a coordinator cannot admit its own replacement: ask another")
		}
		if !t.Force {
			if err := mayReplace(tx, &old); err != nil {
				return nil, err
			}
		}
		endedNodes.List(tx, endedNode{Name: old.Spec.Name, Joined: old.Joined}, "replaced the node %s", old.Spec.Name)
	}
	revoke(tx, &old, every)
	keys, err := r.guardedKeys(tx)
	if err != nil {
		return nil, err
	}
	cert, err := Issue(keys, t.Spec, key)
	if err != nil {
		return nil, err
	}
	role := identity.Role(t.Spec.Role)
	public := map[identity.Role][]byte{identity.Verifier: request.ReportKey[:], identity.Coordinator: request.ReaderKey}[role]
	if err := checkPublicKey(role, public); err != nil {
		return nil, err
	}
	node := NewNode(t.Spec, public, cert, keys)
	node.Token, node.JoinKey = catalog.HashSecret(request.Token), request.CertificateKey
	node.Knows = r.knownIn(tx.Snapshot(), role, nil)
	return cert.Raw, r.putWithKey(tx, node, t.Replace)
}

func parseKey(point []byte) (*ecdsa.PublicKey, error) {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "certificate_key is not a P-256 point")
	}
	return key, nil
}

// checkPublicKey keeps out a key that would break every coordinator's view of the fleet.
func checkPublicKey(role identity.Role, key []byte) error {
	switch {
	case role == identity.Ledger:
		return nil
	case len(key) != len(sig.PublicKey{}):
		return api.Refuse(api.CodeBadRequest, "a %s's public key is 32 bytes", role)
	case role == identity.Verifier:
		if _, err := sig.NewChecker(sig.PublicKey(key)); err != nil {
			return api.Refuse(api.CodeBadRequest, "the report key is unusable: %v", err)
		}
	}
	return nil
}

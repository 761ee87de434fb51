package enrol

import (
	"cmp"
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

// tokens are kept by the hash of their secret.
var tokens = catalog.NewKind[token]("nodetoken")

type token struct {
	Spec    api.NodeSpec `json:"spec"`
	Replace bool         `json:"replace,omitzero"`
	// Was is what was said of the node to be replaced when the token was made. 0.4.0 kept none.
	Was     *api.NodeSpec `json:"was,omitzero"`
	Expires time.Time     `json:"expires"`
	// Issued is the certificate that it bought, so that a lost answer can be asked for again.
	Issued []byte `json:"issued,omitzero"`
}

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
}

// Invite makes a join token.
func Invite(tx *catalog.Tx, invitation api.Invitation) (api.JoinToken, error) {
	life := cmp.Or(time.Duration(invitation.LifeSeconds)*time.Second, api.DefaultJoinLife)
	if life > api.MaxJoinLife {
		return api.JoinToken{}, api.Refuse(api.CodeBadRequest, "a join token lives at most %v", api.MaxJoinLife)
	}
	if err := CheckSpec(invitation.Node); err != nil {
		return api.JoinToken{}, err
	}
	secret := catalog.NewSecret("rcjoin")
	t := token{Spec: invitation.Node, Replace: invitation.Replace, Expires: tx.Now().Add(life).Truncate(time.Second)}
	old, err := t.predecessor(tx)
	if err != nil {
		return api.JoinToken{}, err
	} else if t.Replace {
		t.Was = &old.Spec
	}
	dropTokens(tx, t.Spec.Name)
	tokens.Put(tx, catalog.HashSecret(secret), t)
	return api.JoinToken{Node: t.Spec, Token: secret, ExpiresAt: t.Expires}, nil
}

// dropTokens deletes the named node's tokens, and all that have expired.
func dropTokens(tx *catalog.Tx, name string) {
	for id, t := range tokens.All(tx.Snapshot(), "") {
		if t.Spec.Name == name && t.Issued == nil {
			const what = "withdrew a join token of the node %s"
			tx.Outlast(what, name)
			withdrawnTokens.List(tx, withdrawnToken{Node: name, Hash: id}, what, name)
		}
		if t.Spec.Name == name || tx.Now().After(t.Expires) {
			tokens.Delete(tx, id)
		}
	}
}

// predecessor returns the node that the token's bearer replaces, or the zero Node.
// It refuses a bearer that does not fit the cluster as it is now.
func (t *token) predecessor(tx *catalog.Tx) (Node, error) {
	for _, other := range Nodes.All(tx.Snapshot(), "") {
		if err := CheckApart(t.Spec, other.Spec); err != nil {
			return Node{}, err
		}
	}
	old, err := Read(tx, t.Spec.Name)
	switch {
	case !t.Replace && err == nil:
		return old, api.Refuse(api.CodeConflict, "there is a %s called %s already", old.Role(), t.Spec.Name)
	case !t.Replace:
		return Node{}, nil
	case err == nil && old.Spec.Role != t.Spec.Role:
		return old, api.Refuse(api.CodeConflict, "%s is a %s, and a %s cannot replace it", t.Spec.Name, old.Role(), t.Spec.Role)
	case err == nil:
		return old, CheckEdit(old.Spec, t.Spec)
	}
	return old, err
}

var errBadToken = api.Refuse(api.CodeUnauthorized, "the join token is unknown, expired or used")

// Join admits the bearer of a token. Repeating a request gets the same certificate.
func (r *Registry) Join(ctx context.Context, request JoinRequest) (Welcome, error) {
	var welcome Welcome
	key, err := parseKey(request.CertificateKey)
	if err != nil {
		return welcome, err
	}
	id := catalog.HashSecret(request.Token)
	err = r.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		t, ok := tokens.Read(tx, id)
		if !ok || tx.Now().After(t.Expires) {
			return errBadToken
		}
		if t.Issued == nil {
			if t.Issued, err = r.admit(tx, &t, key, request); err != nil {
				return err
			}
			tokens.Put(tx, id, t)
		} else if cert, err := x509.ParseCertificate(t.Issued); err != nil || !key.Equal(cert.PublicKey) {
			return errBadToken
		}
		welcome.Spec, welcome.Certificate = t.Spec, t.Issued
		return nil
	})
	if err == nil {
		welcome.Cluster, err = r.cluster(r.Catalog.Snapshot(), identity.Role(welcome.Spec.Role))
	}
	return welcome, err
}

// admit stores a new node and returns its certificate.
func (r *Registry) admit(tx *catalog.Tx, t *token, key *ecdsa.PublicKey, request JoinRequest) ([]byte, error) {
	if now, found := Nodes.Read(tx, t.Spec.Name); found && t.Replace && now.Spec.Role == t.Spec.Role && !reflect.DeepEqual(t.Was, &now.Spec) {
		t.Spec = now.Spec // It was edited after the invitation.
	}
	old, err := t.predecessor(tx)
	if err != nil {
		return nil, err
	}
	if t.Replace {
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
	node.Token = catalog.HashSecret(request.Token)
	return cert.Raw, r.putWithKey(tx, node)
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

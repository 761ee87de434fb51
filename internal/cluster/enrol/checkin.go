package enrol

import (
	"bytes"
	"context"
	"crypto/x509"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// CheckInPath takes a CheckIn over mutual TLS and answers with News.
const CheckInPath = "/v1/check-in"

// These keep a node whose keys are in other hands from flooding the catalog.
const (
	// changeBurst is how many check-ins in a row may ask the ledger. After that, one a second may.
	changeBurst = 10
	// maxUnused is how many certificates a node can be given without using one. It then waits unusedPause.
	maxUnused   = 3
	unusedPause = time.Hour
)

// CheckIn is what a running node says of itself every few seconds.
type CheckIn struct {
	// Trusts holds the ids of the authorities that it trusts.
	Trusts []string `json:"trusts"`
	// PublicKey is the public half of its newest secret, which it has saved.
	PublicKey []byte `json:"public_key,omitzero"`
	// CertificateKey answers News.Renew, in the form of JoinRequest.CertificateKey.
	CertificateKey []byte `json:"certificate_key,omitzero"`
	// Report travels as the query of the request.
	Report Report `json:"-"`
}

// News answers a CheckIn. It depends only on the state of the two sides, so a lost one costs nothing.
type News struct {
	Cluster Cluster `json:"cluster"`
	// Date is the ledger's time, as of which the node then knows every revocation.
	Date time.Time `json:"date,omitzero"`
	// Spec is what the operator now says of the node.
	Spec *api.NodeSpec `json:"spec,omitzero"`
	// Renew asks for a CheckIn with a CertificateKey, which is answered with Certificate.
	Renew       bool   `json:"renew,omitzero"`
	Certificate []byte `json:"certificate,omitzero"`
	// NewSecret asks the node to replace its secret.
	NewSecret bool `json:"new_secret,omitzero"`
}

var errNotAMember = api.Refuse(api.CodeUnauthorized, "this node has been removed, or its certificate is revoked or not on record")

// CheckIn notes what a node says, and tells it what to do. In the usual case, when nothing has
// changed, it does not ask the ledger.
func (r *Registry) CheckIn(ctx context.Context, peer identity.Peer, in CheckIn) (News, error) {
	var news News
	if !r.settled(r.Catalog.Snapshot(), peer, in) {
		if !r.mayChange(peer.Name) {
			return news, api.RetryLater(api.CodeOverloaded, time.Second, "this node checks in too often")
		}
		err := r.Catalog.Update(ctx, func(tx *catalog.Tx) (err error) {
			news, err = r.advance(tx, peer, in)
			return err
		})
		if err != nil {
			return news, err
		}
	}
	r.noteStart(ctx, peer.Name, in.Report.Start)
	if node, member := Nodes.Get(r.Catalog.Snapshot(), peer.Name); member {
		news.Spec = &node.Spec
	}
	news.Date = r.Catalog.Now()
	var err error
	if news.Cluster, err = r.cluster(r.Catalog.Snapshot(), peer.Role); err == nil {
		if peer.Name == r.Name {
			r.Heard(r.Catalog.Snapshot())
		}
		r.reports.note(peer.Name, in.Report.kept())
	}
	return news, err
}

func (r *Registry) mayChange(node string) bool {
	limiter, _ := r.limiters.LoadOrStore(node, rate.NewLimiter(1, changeBurst))
	return limiter.(*rate.Limiter).Allow()
}

func (r *Registry) settled(s *catalog.Snapshot, peer identity.Peer, in CheckIn) bool {
	keys, err := r.Keys(s)
	node, member := Nodes.Get(s, peer.Name)
	return err == nil && member && r.Catalog.Fresh() && node.InUse.Fingerprint == peer.Fingerprint &&
		!node.Rotating() && !node.due(keys) && slices.Equal(node.Trusts, known(in.Trusts, keys)) &&
		slices.Equal(node.Knows, r.knownIn(s, peer.Role, in.Report.Coordinators)) &&
		!slices.ContainsFunc(node.Certificates, node.offLine(peer.Fingerprint))
}

// known keeps a node from filling the catalog with ids of its own invention.
func known(trusts []string, keys *keyring.Keys) []string {
	return slices.DeleteFunc(keys.TrustedIDs(), func(id string) bool { return !slices.Contains(trusts, id) })
}

// due reports whether the certificate in use should be replaced. Half of its life is left for a
// node that is switched off.
func (n *Node) due(keys *keyring.Keys) bool {
	return n.InUse.Authority != keys.Active(api.KeyAuthority).ID ||
		time.Until(n.InUse.Expires) < identity.CertificateLife/2 ||
		slices.ContainsFunc(n.Certificates, func(c Certificate) bool { return c.Stale && c.Fingerprint == n.InUse.Fingerprint })
}

func (r *Registry) advance(tx *catalog.Tx, peer identity.Peer, in CheckIn) (News, error) {
	var news News
	node, _ := Read(tx, peer.Name)
	// A good signature is not enough: whoever stole an authority's key could then follow a rotation.
	if !node.has(peer.Fingerprint) {
		return news, errNotAMember
	}
	keys, err := r.guardedKeys(tx)
	if err != nil {
		return news, err
	}
	trusts, knows := known(in.Trusts, keys), r.knownIn(tx.Snapshot(), peer.Role, in.Report.Coordinators)
	// What a node only reports, it reports again after a recovery.
	changed, reported := false, node.InUse.Fingerprint != peer.Fingerprint || !slices.Equal(node.Trusts, trusts) || !slices.Equal(node.Knows, knows)
	if node.InUse.Fingerprint != peer.Fingerprint {
		node.Offered = nil
	}
	if stored := node; slices.ContainsFunc(node.Certificates, stored.offLine(peer.Fingerprint)) {
		node.Certificates, changed = slices.Clone(node.Certificates), true
		revoke(tx, &node, stored.offLine(peer.Fingerprint))
	}
	shown := node.find(peer.Fingerprint)
	node.Trusts, node.Knows, node.InUse = trusts, knows, node.Certificates[shown]

	switch due := node.due(keys); {
	case due && in.CertificateKey == nil:
		news.Renew = true
	case due && node.wasOffered(in.CertificateKey, keys):
		news.Certificate = node.Offered
	case due:
		if news.Certificate, err = renew(tx, &node, node.Certificates[shown+1:], keys, in.CertificateKey); err != nil {
			return news, err
		}
		changed = true
	case slices.ContainsFunc(node.Certificates, isStale):
		revoke(tx, &node, isStale)
		node.Rotations = append(slices.Clone(node.Rotations), node.InUse.Fingerprint[:catalog.IDDigits])
		// It is listed as this change leaves it, with any new PublicKey.
		defer func() { rotatedNodes.List(tx, node, "retired the old keys of the node %s", peer.Name) }()
		changed = true
	}

	if node.StaleKey && !bytes.Equal(in.PublicKey, node.PublicKey) {
		if err := checkPublicKey(peer.Role, in.PublicKey); err != nil {
			return news, err
		}
		node.PublicKey, node.StaleKey = in.PublicKey, false
		return news, r.putWithKey(tx, node, false)
	}
	news.NewSecret = node.StaleKey
	if changed {
		Nodes.Put(tx, peer.Name, node)
	} else if reported {
		Nodes.Unlisted().Put(tx, peer.Name, node)
	}
	return news, nil
}

// wasOffered reports whether Offered is for that key, and is as good as a new certificate.
func (n *Node) wasOffered(point []byte, keys *keyring.Keys) bool {
	cert, err := x509.ParseCertificate(n.Offered)
	key, unparsed := parseKey(point)
	return err == nil && unparsed == nil && key.Equal(cert.PublicKey) && slices.ContainsFunc(n.Certificates, func(c Certificate) bool {
		return c.Fingerprint == identity.Fingerprint(cert) && !c.Stale && c.Authority == keys.Active(api.KeyAuthority).ID
	})
}

func isStale(c Certificate) bool { return c.Stale }

// renew issues a certificate. unused are those issued after the one in use.
func renew(tx *catalog.Tx, node *Node, unused []Certificate, keys *keyring.Keys, point []byte) ([]byte, error) {
	if len(unused) >= maxUnused {
		if wait := time.Until(unused[len(unused)-1].Expires.Add(unusedPause - identity.CertificateLife)); wait > 0 {
			return nil, api.RetryLater(api.CodeOverloaded, wait, "this node has not used the certificates that it was given")
		}
		revoke(tx, node, func(c Certificate) bool { return c.Fingerprint != node.InUse.Fingerprint })
	}
	key, err := parseKey(point)
	if err != nil {
		return nil, err
	}
	cert, err := Issue(keys, node.Spec, key)
	if err != nil {
		return nil, err
	}
	node.Certificates = slices.DeleteFunc(node.Certificates, func(c Certificate) bool { return longExpired(tx, c.Expires) })
	tx.Describe("renewed the certificate of the node %s", node.Spec.Name)
	earned := describe(cert, keys.Active(api.KeyAuthority).ID)
	earned.From = node.InUse.Fingerprint
	node.Certificates, node.Offered = append(node.Certificates, earned), cert.Raw
	return cert.Raw, nil
}

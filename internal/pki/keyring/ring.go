package keyring

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"sync/atomic"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
)

// A Ring is a coordinator's view of the keyring. Reads take no lock.
type Ring struct {
	view atomic.Pointer[view]
	// CatalogRev is a revision of the catalog that the view has reached. It is stored after Set, and
	// must be loaded before the keys that it is to vouch for.
	CatalogRev atomic.Uint64
}

type view struct {
	sealID   uint32
	sealKeys map[uint32][]byte
	signerID string
	signer   *sig.Signer
	jwks     api.JWKS
	cluster  string
}

// NewRing returns a view of keys.
func NewRing(keys *Keys) (*Ring, error) {
	r := new(Ring)
	return r, r.Set(keys)
}

// Set replaces the view. The caller must not change keys afterwards.
func (r *Ring) Set(keys *Keys) error {
	sealing, signing := keys.Active(api.KeySealing), keys.Active(api.KeySigning)
	if sealing == nil || signing == nil || len(signing.Secret) != ed25519.SeedSize {
		return errors.New("the keyring lacks an active key")
	}
	v := &view{
		sealKeys: map[uint32][]byte{},
		signerID: signing.ID,
		signer:   sig.NewSigner(ed25519.NewKeyFromSeed(signing.Secret)),
		jwks:     keys.jwks(),
		cluster:  keys.first(func(key Key) bool { return key.Kind == api.KeySigning }).ID,
	}
	for _, key := range keys.List {
		if key.Kind != api.KeySealing || key.State == api.KeyRevoked {
			continue
		}
		id, err := key.sealID()
		if err != nil {
			return err
		}
		v.sealKeys[id] = key.Secret
		if key.State == api.KeyActive {
			v.sealID = id
		}
	}
	r.view.Store(v)
	return nil
}

// Seal returns the 32-byte key that seals new tokens.
func (r *Ring) Seal() (id uint32, key []byte) {
	v := r.view.Load()
	return v.sealID, v.sealKeys[v.sealID]
}

// SealKey returns the key that opens a token, unless it is unknown or revoked.
// Every coordinator knows a key before any of them seals with it.
func (r *Ring) SealKey(id uint32) ([]byte, bool) {
	key, ok := r.view.Load().sealKeys[id]
	return key, ok
}

// Signer returns the key that signs verdicts, and its id in the JWKS.
func (r *Ring) Signer() (kid string, signer *sig.Signer) {
	v := r.view.Load()
	return v.signerID, v.signer
}

// Cluster names the cluster by the id of its first signing key, which outlasts every rotation and restore.
func (r *Ring) Cluster() string { return r.view.Load().cluster }

// JWKS returns every endorsed signing key that is not revoked.
func (r *Ring) JWKS() api.JWKS { return r.view.Load().jwks }

func (k *Keys) jwks() api.JWKS {
	set := api.JWKS{AuditKey: k.AuditKey.String()}
	for _, key := range k.List {
		if key.Kind == api.KeySigning && key.State != api.KeyRevoked && key.Endorsement != nil {
			set.Keys = append(set.Keys, key.JWK())
		}
	}
	return set
}

// Authority returns the authority that issues new certificates.
func (k *Keys) Authority() (*identity.Authority, error) {
	return identity.ParseAuthority(k.Active(api.KeyAuthority).Secret)
}

// Trusted returns every authority that is not revoked.
func (k *Keys) Trusted() ([]*x509.Certificate, error) {
	var der []byte
	for _, id := range k.TrustedIDs() {
		der = append(der, k.Find(id).Public...)
	}
	return x509.ParseCertificates(der)
}

// TrustedIDs returns the ids of the Trusted authorities.
func (k *Keys) TrustedIDs() []string {
	var ids []string
	for _, key := range k.List {
		if key.Kind == api.KeyAuthority && key.State != api.KeyRevoked {
			ids = append(ids, key.ID)
		}
	}
	return ids
}

// AuthorityID is the id of the key that an authority's certificate belongs to.
func AuthorityID(cert *x509.Certificate) string { return identity.Fingerprint(cert)[:12] }

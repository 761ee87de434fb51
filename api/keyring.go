package api

import "time"

// KeyKind is the job of one of the keys that coordinators share.
type KeyKind string

// The kinds.
const (
	// KeySealing seals challenge tokens.
	KeySealing KeyKind = "sealing"
	// KeySigning signs verdicts.
	KeySigning KeyKind = "signing"
	// KeyAuthority issues the nodes' certificates.
	KeyAuthority KeyKind = "authority"
)

// KeyState is where a shared key is in its life.
type KeyState string

// The states, in order.
const (
	// KeyStaged is accepted but not used yet.
	KeyStaged KeyState = "staged"
	// KeyActive is in use. One key of each kind is.
	KeyActive KeyState = "active"
	// KeyRetired is accepted but not used any more.
	KeyRetired KeyState = "retired"
	// KeyRevoked is refused.
	KeyRevoked KeyState = "revoked"
)

// Key is what may be known of a shared key.
type Key struct {
	ID        string    `json:"id"`
	Kind      KeyKind   `json:"kind"`
	State     KeyState  `json:"state"`
	CreatedAt time.Time `json:"created_at"`
	// Public is a signing key's public half, or an authority's certificate in DER.
	Public Bytes `json:"public,omitzero"`
	// Endorsement is a signing key's JWK.Endorsement.
	Endorsement Bytes `json:"endorsement,omitzero"`
}

// JWK returns a signing key as it is published.
func (k Key) JWK() JWK { return NewJWK(k.ID, k.Public, k.Endorsement) }

// Keyring describes the shared keys.
type Keyring struct {
	// AuditKey endorses the signing keys, as in JWKS.
	AuditKey string `json:"audit_key"`
	Keys     []Key  `json:"keys"`
	// RecoveryKey is the id of the recovery key, if the cluster has one.
	RecoveryKey string `json:"recovery_key,omitzero"`
}

// Endorsements are an audit key's signatures of EndorsedMessage, by signing key id. The audit key
// may be a new one if it endorses every signing key that is not revoked.
type Endorsements struct {
	AuditKey   string           `json:"audit_key"`
	Signatures map[string]Bytes `json:"signatures" member:"required"`
}

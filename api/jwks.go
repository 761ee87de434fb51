package api

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"time"
)

// JWKSLife is how long a copy of the JWKS may be cached. A new signing key is
// published at least this long before it signs.
const JWKSLife = 5 * time.Minute

// JWKS is the set of keys that verdicts are signed with, in the form of RFC 7517.
type JWKS struct {
	Keys []JWK `json:"keys"`
	// AuditKey is the key that endorses them, as "ed25519:" and unpadded base64url.
	// An auditor gets it from the operator and pins it, and does not take it from here.
	AuditKey string `json:"audit_key"`
}

// JWK is one Ed25519 public key, in the form of RFC 8037.
type JWK struct {
	KeyType   string `json:"kty"`
	Curve     string `json:"crv"`
	Algorithm string `json:"alg"`
	Use       string `json:"use"`
	ID        string `json:"kid"`
	X         string `json:"x"`
	// Endorsement is the audit key's signature of EndorsedMessage.
	Endorsement Bytes `json:"endorsement"`
}

// SigningKeyID returns the id of a signing key.
func SigningKeyID(key ed25519.PublicKey) string { return hex.EncodeToString(key[:6]) }

// NewJWK returns the JWK of a signing key.
func NewJWK(id string, key ed25519.PublicKey, endorsement []byte) JWK {
	return JWK{
		KeyType: "OKP", Curve: "Ed25519", Algorithm: "EdDSA", Use: "sig",
		ID: id, X: base64.RawURLEncoding.EncodeToString(key), Endorsement: endorsement,
	}
}

// PublicKey decodes the key, and reports whether it is well formed.
func (k JWK) PublicKey() (ed25519.PublicKey, bool) {
	key, err := base64.RawURLEncoding.Strict().DecodeString(k.X)
	return key, err == nil && k.KeyType == "OKP" && k.Curve == "Ed25519" && len(key) == ed25519.PublicKeySize
}

// EndorsedBy reports whether the audit key vouches for this key.
func (k JWK) EndorsedBy(auditKey [ed25519.PublicKeySize]byte) bool {
	key, ok := k.PublicKey()
	return ok && ed25519.Verify(auditKey[:], EndorsedMessage(key), k.Endorsement)
}

// EndorsedMessage is what the audit key signs to vouch for a signing key.
func EndorsedMessage(key ed25519.PublicKey) []byte {
	return append([]byte("regioncheck signing key v1\x00"), key...)
}

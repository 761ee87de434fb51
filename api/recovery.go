package api

import "encoding/hex"

// RecoveryKey is what a cluster keeps of the operator's recovery key. Neither part is secret.
type RecoveryKey struct {
	// Reader is the X25519 public key that a copy of the keyring is encrypted to.
	Reader Bytes `json:"reader"`
	// ProofHash is the SHA-256 of RecoveryProof.Proof.
	ProofHash Bytes `json:"proof_hash"`
}

// ID names the key. It is empty for none.
func (k *RecoveryKey) ID() string {
	if k == nil {
		return ""
	}
	return hex.EncodeToString(k.ProofHash[:min(6, len(k.ProofHash))])
}

// RecoveryProof shows that the caller has the recovery key.
type RecoveryProof struct {
	Proof Bytes `json:"proof"`
}

// Package keys makes keys and signatures for a small part of the usual work, so that one machine can play a crowd.
//
// Nearly all of that work is multiplying the base point by a fresh nonce. Here nonces come from a table of products.
// The signatures are valid, and cost whoever checks them what any other does, but two with the same nonce reveal the
// key. That is harmless only because the lab's keys guard nothing.
package keys

import "regioncheck/internal/pki/sig"

// Pair is a key in a form that can be sent to another process.
type Pair struct {
	Form           sig.Form
	Secret, Public []byte
}

// A Signer signs as prover.Signer does. It is safe for concurrent use.
type Signer interface {
	Sign(message []byte) [sig.Size]byte
}

// Subject returns the public key.
func (k Pair) Subject() sig.SubjectKey {
	return sig.SubjectKey{Form: k.Form, Bytes: sig.PublicKey(k.Public)}
}

// Signer returns the key's signer.
func (k Pair) Signer() Signer {
	if k.Form.IsP256() {
		return newP256Signer(k)
	}
	return newEdwardsSigner(k, fewProducts())
}

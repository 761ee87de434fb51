package load

// This file makes Ed25519 keys and signatures for a small part of the usual work, so that one machine can play a crowd.
//
// Nearly all of that work is multiplying the base point: by the secret for a key, and by a fresh number for the R of a
// signature. Here both come from one table of products. The signatures are valid, and cost a verifier what any other
// does, but two with the same R reveal the key. That is harmless only because the lab's keys guard nothing.

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"regioncheck/internal/pki/sig"
)

// product is a random number, and the base point times it.
type product struct {
	secret  scalar.Scalar
	point   curve.EdwardsPoint
	encoded curve.CompressedEdwardsY
}

var products = sync.OnceValue(func() *[256]product {
	var table [256]product
	for i := range table {
		p := &table[i]
		hashToScalar(&p.secret, []byte(rand.Text()))
		p.encoded.SetEdwardsPoint(p.point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &p.secret))
	}
	return &table
})

func hashToScalar(s *scalar.Scalar, b []byte) {
	digest := sha512.Sum512(b)
	_, _ = s.SetBytesModOrderWide(digest[:]) // fails only for another length
}

// keyPair is a key in a form that can be sent to another process.
type keyPair struct {
	Secret, Public []byte
}

// newKeyPair returns the same key for a name as long as the process lasts.
func newKeyPair(name string) keyPair {
	const terms = 8 // which give over 2^48 sums
	var secret scalar.Scalar
	var point curve.EdwardsPoint
	point.Identity()
	digest := sha512.Sum512([]byte(name))
	for _, i := range digest[:terms] {
		p := &products()[i]
		secret.Add(&secret, &p.secret)
		point.Add(&point, &p.point)
	}
	encoded, _ := secret.MarshalBinary() // never fails
	return keyPair{Secret: encoded, Public: new(curve.CompressedEdwardsY).SetEdwardsPoint(&point)[:]}
}

// signer is not safe for concurrent use.
type signer struct {
	secret scalar.Scalar
	public sig.PublicKey
	next   uint8
}

func (k keyPair) signer() *signer {
	s := &signer{public: sig.PublicKey(k.Public), next: k.Public[0]}
	_, _ = s.secret.SetBits(k.Secret) // fails only for another length
	return s
}

// Sign returns R and S = r + H(R, A, message)·a.
func (k *signer) Sign(message []byte) (signature [sig.Size]byte) {
	k.next++
	r := &products()[k.next]
	var buffer [256]byte // keeps the usual short messages off the heap
	var s scalar.Scalar
	hashToScalar(&s, append(append(append(buffer[:0], r.encoded[:]...), k.public[:]...), message...))
	s.Add(s.Mul(&s, &k.secret), &r.secret)
	copy(signature[:], r.encoded[:])
	_ = s.ToBytes(signature[len(r.encoded):]) // fails only for another length
	return signature
}

package keys

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	mathrand "math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"regioncheck/internal/pki/sig"
)

// product is an arbitrary number, and the base point times it.
type product struct {
	secret  scalar.Scalar
	point   curve.EdwardsPoint
	encoded curve.CompressedEdwardsY
}

// Provers' signatures are never stored, so a few products will do. Verifiers' are, and repeats would flatter a codec.
var (
	fewProducts  = sync.OnceValue(func() []product { return drawProducts(1 << 8) })
	manyProducts = sync.OnceValue(func() []product { return drawProducts(1 << 16) })
)

func drawProducts(count int) []product {
	table := make([]product, count)
	for i := range table {
		p := &table[i]
		hashToScalar(&p.secret, fmt.Append(nil, count, i))
		p.encoded.SetEdwardsPoint(p.point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &p.secret))
	}
	return table
}

func hashToScalar(s *scalar.Scalar, b []byte) {
	digest := sha512.Sum512(b)
	_, _ = s.SetBytesModOrderWide(digest[:]) // fails only for another length
}

// Ed25519 returns the same key for a name, on every host. It is a sum of products.
func Ed25519(name string) Pair {
	const terms = 8 // which give over 2^48 sums
	var secret scalar.Scalar
	var point curve.EdwardsPoint
	point.Identity()
	digest := sha512.Sum512([]byte(name))
	for _, i := range digest[:terms] {
		p := &fewProducts()[i]
		secret.Add(&secret, &p.secret)
		point.Add(&point, &p.point)
	}
	encoded, _ := secret.MarshalBinary() // never fails
	return Pair{Secret: encoded, Public: new(curve.CompressedEdwardsY).SetEdwardsPoint(&point)[:]}
}

// FromSeed returns a signer for the RFC 8032 key with that seed, such as a verifier's. The first call takes a second.
func FromSeed(seed []byte) Signer {
	expanded := sha512.Sum512(seed)
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	public := ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:]
	return newEdwardsSigner(Pair{Secret: expanded[:32], Public: public}, manyProducts())
}

type edwardsSigner struct {
	secret scalar.Scalar
	public sig.PublicKey
	nonces []product
}

func newEdwardsSigner(k Pair, nonces []product) *edwardsSigner {
	s := &edwardsSigner{public: sig.PublicKey(k.Public), nonces: nonces}
	_, _ = s.secret.SetBytesModOrder(k.Secret) // fails only for another length
	return s
}

// Sign returns R and S = r + H(R, A, message)·a.
func (k *edwardsSigner) Sign(message []byte) (signature [sig.Size]byte) {
	r := &k.nonces[mathrand.N(len(k.nonces))]
	var buffer [256]byte // keeps the usual short messages off the heap
	var s scalar.Scalar
	hashToScalar(&s, append(append(append(buffer[:0], r.encoded[:]...), k.public[:]...), message...))
	s.Add(s.Mul(&s, &k.secret), &r.secret)
	copy(signature[:], r.encoded[:])
	_ = s.ToBytes(signature[len(r.encoded):]) // fails only for another length
	return signature
}

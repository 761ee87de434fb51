package keys

import (
	"crypto/ecdh"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"math/big"
	mathrand "math/rand/v2"
	"sync"

	"regioncheck/internal/pki/sig"
)

const p256Size = 32 // of a scalar or a coordinate

var p256Order = elliptic.P256().Params().N

// P256 returns the same key for a name, always.
func P256(name string) Pair {
	for secret := sha256.Sum256([]byte(name)); ; secret = sha256.Sum256(secret[:]) {
		key, err := ecdh.P256().NewPrivateKey(secret[:])
		if err != nil {
			continue // One digest in 2^32 is above the order.
		}
		point := key.PublicKey().Bytes() // a tag, x and y
		form := sig.P256Even + sig.Form(point[len(point)-1]&1)
		return Pair{Form: form, Secret: secret[:], Public: point[1 : 1+p256Size]}
	}
}

// A p256Nonce is ECDSA's r for a random k, and the inverse of k.
type p256Nonce struct{ r, inverse *big.Int }

var p256Nonces = sync.OnceValue(func() []p256Nonce {
	table := make([]p256Nonce, 1<<8)
	for i := range table {
		k := P256(rand.Text())
		r := new(big.Int).SetBytes(k.Public)
		table[i] = p256Nonce{r: r.Mod(r, p256Order), inverse: new(big.Int).ModInverse(new(big.Int).SetBytes(k.Secret), p256Order)}
	}
	return table
})

type p256Signer struct {
	secret *big.Int
	nonces []p256Nonce
}

func newP256Signer(k Pair) *p256Signer {
	return &p256Signer{secret: new(big.Int).SetBytes(k.Secret), nonces: p256Nonces()}
}

// Sign returns r and s = (H(message) + r·d) / k.
func (k *p256Signer) Sign(message []byte) (signature [sig.Size]byte) {
	nonce := k.nonces[mathrand.N(len(k.nonces))]
	digest := sha256.Sum256(message)
	s := new(big.Int).Mul(nonce.r, k.secret)
	s.Add(s, new(big.Int).SetBytes(digest[:]))
	s.Mod(s.Mul(s, nonce.inverse), p256Order)
	nonce.r.FillBytes(signature[:p256Size])
	s.FillBytes(signature[p256Size:])
	return signature
}

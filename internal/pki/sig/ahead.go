package sig

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// nonceLife is how long a nonce may wait for its message. It narrows the time in which a snapshot of the machine could
// hold one, and a clone whose clock has moved on finds it spoilt.
const nonceLife = time.Second

// Ahead signs as Signer does, but does nearly all the work before the messages are known. Its signatures are ordinary
// Ed25519 ones whose nonces are random. It is safe for concurrent use.
//
// Two signatures with one nonce reveal the key. So a nonce exists only in this list, is never stored or sent, and is
// taken off the list and wiped, under the lock, by the one call that uses it.
type Ahead struct {
	signer *Signer
	secret scalar.Scalar
	drawn  time.Time
	now    func() time.Time

	mu     sync.Mutex
	nonces []nonce
}

type nonce struct {
	r       scalar.Scalar
	encoded curve.CompressedEdwardsY // r times the base point
}

// DrawAhead prepares n signatures by the key, which must be whole. Further ones, and those made over a second later,
// are made the usual way.
func DrawAhead(key ed25519.PrivateKey, n int) *Ahead {
	a := &Ahead{signer: NewSigner(key), drawn: time.Now(), now: time.Now, nonces: make([]nonce, n)}
	expanded := sha512.Sum512(key.Seed())
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	_, _ = a.secret.SetBytesModOrder(expanded[:32]) // fails only for another length

	// The key's own secret is hashed in, so that a nonce is unknown to others even if the random numbers are not. The
	// label comes first, so that no message can give RFC 8032's hash the same input.
	input := slices.Concat([]byte("regioncheck nonce drawn ahead 1 "), expanded[32:], make([]byte, 32))
	var point curve.EdwardsPoint
	for i := range a.nonces {
		_, _ = rand.Read(input[64:]) // never fails
		hashToScalar(&a.nonces[i].r, input)
		a.nonces[i].encoded.SetEdwardsPoint(point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &a.nonces[i].r))
	}
	return a
}

func hashToScalar(s *scalar.Scalar, b []byte) {
	digest := sha512.Sum512(b)
	_, _ = s.SetBytesModOrderWide(digest[:]) // fails only for another length
}

// Sign returns R and S = r + H(R, A, message)·a.
func (a *Ahead) Sign(message []byte) (signature [Size]byte) {
	n, ok := a.take()
	if !ok {
		return a.signer.Sign(message)
	}
	public := a.signer.Public()
	var buffer [256]byte // keeps the usual short messages off the heap
	var s scalar.Scalar
	hashToScalar(&s, append(append(append(buffer[:0], n.encoded[:]...), public[:]...), message...))
	s.Add(s.Mul(&s, &a.secret), &n.r)
	copy(signature[:], n.encoded[:])
	_ = s.ToBytes(signature[len(n.encoded):]) // fails only for another length
	return signature
}

func (a *Ahead) take() (n nonce, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// After a suspension the steady clock may have stood still, and the calendar's not.
	if now := a.now(); now.Sub(a.drawn) > nonceLife || now.Round(0).Sub(a.drawn).Abs() > nonceLife {
		a.discard()
	}
	last := len(a.nonces) - 1
	if last < 0 {
		return n, false
	}
	n, a.nonces[last], a.nonces = a.nonces[last], nonce{}, a.nonces[:last]
	return n, true
}

// Discard wipes the nonces that are left.
func (a *Ahead) Discard() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.discard()
}

func (a *Ahead) discard() {
	clear(a.nonces)
	a.nonces = nil
}

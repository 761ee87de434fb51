package sig

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newKey(tb testing.TB, n int) (ed25519.PrivateKey, *Checker) {
	tb.Helper()
	seed := sha512.Sum512_256(fmt.Append(nil, n))
	key := ed25519.NewKeyFromSeed(seed[:])
	checker, err := NewChecker(NewSigner(key).Public())
	require.NoError(tb, err)
	return key, checker
}

func TestSignaturesAreTheStandardLibrarys(t *testing.T) {
	for n := range 50 {
		key, checker := newKey(t, n)
		message := make([]byte, 11*n)
		signature := NewSigner(key).Sign(message)
		assert.Equal(t, ed25519.Sign(key, message), signature[:])
		assert.True(t, checker.Check(message, signature))
		assert.False(t, checker.Check(append(message, 0), signature)) //nolint:makezero // a longer message
	}
}

func TestABatchFindsExactlyTheBadSignatures(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var batch Batch
	for _, size := range []int{0, 1, 2, 2, 2, 3, 7, 64, 250} {
		for _, badShare := range []float64{0, 0.05, 0.5, 1} {
			batch.Reset()
			var want []bool
			var key ed25519.PrivateKey
			var checker *Checker
			for i := range size {
				if i%2 == 0 {
					key, checker = newKey(t, i)
				}
				message := fmt.Append(nil, i)
				signature := NewSigner(key).Sign(message)
				good := random.Float64() >= badShare
				if !good {
					signature[random.IntN(Size)] ^= 1 << random.IntN(8)
				}
				require.Equal(t, i, batch.Add(checker, message, signature))
				require.Equal(t, good, checker.Check(message, signature))
				want = append(want, good)
			}
			require.Equal(t, want, append([]bool(nil), batch.Check()...), "%d signatures, %v bad", size, badShare)
		}
	}
}

// Two errors that cancel in a plain sum must not cancel in a weighted one.
func TestErrorsDoNotCancelInABatch(t *testing.T) {
	key, checker := newKey(t, 0)
	var batch, whole Batch
	for i, delta := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		message := fmt.Append(nil, i)
		signature := NewSigner(key).Sign(message)
		s, err := scalar.NewFromCanonicalBytes(signature[32:])
		require.NoError(t, err)
		require.NoError(t, s.Add(s, delta).ToBytes(signature[32:]))
		batch.Add(checker, message, signature)
		whole.Add(checker, message, signature)
	}
	assert.Equal(t, []bool{false, false}, batch.Check())
	assert.False(t, allGood(&whole))
}

func TestASignatureHasOneEncoding(t *testing.T) {
	key, checker := newKey(t, 0)
	signature := NewSigner(key).Sign(nil)
	var order [32]byte
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order[:]))
	carry := 0
	for i, b := range order {
		carry += int(signature[32+i]) + int(b)
		signature[32+i], carry = byte(carry), carry>>8
	}
	assert.False(t, checker.Check(nil, signature), "s plus the group's order")
}

func TestKeysOfSmallOrderAreRefused(t *testing.T) {
	for _, point := range curve.EIGHT_TORSION {
		var encoded curve.CompressedEdwardsY
		key := PublicKey(*encoded.SetEdwardsPoint(point))
		_, err := NewChecker(key)
		assert.ErrorIs(t, err, ErrWeakKey)
		_, err = ParsePublicKey(key.String())
		assert.ErrorIs(t, err, ErrWeakKey)
	}
}

func TestKeyText(t *testing.T) {
	_, checker := newKey(t, 0)
	text := checker.Key().String()
	key, err := ParsePublicKey(text)
	require.NoError(t, err)
	assert.Equal(t, checker.Key(), key)

	for _, bad := range []string{"", text[len(keyPrefix):], text + "=", text[:len(text)-1], text[:20] + "\n" + text[21:]} {
		_, err := ParsePublicKey(bad)
		assert.ErrorIs(t, err, ErrKeyFormat, bad)
	}
	_, err = ParsePublicKey(PublicKey{2}.String())
	assert.ErrorIs(t, err, ErrNotAKey)
}

func FuzzBatchAgreesWithCheck(f *testing.F) {
	key, checker := newKey(f, 0)
	good := NewSigner(key).Sign(nil)
	f.Add([]byte("m"), ed25519.Sign(key, []byte("m")))
	f.Add([]byte("m"), make([]byte, Size))
	f.Fuzz(func(t *testing.T, message, b []byte) {
		var signature [Size]byte
		copy(signature[:], b)
		var batch Batch
		batch.Add(checker, nil, good)
		batch.Add(checker, message, signature)
		require.Equal(t, []bool{true, checker.Check(message, signature)}, batch.Check())
	})
}

func allGood(b *Batch) bool { return b.CheckGroups([]int{b.Len()})[0] }

// Groups are of up to three, and a signature may be wrong, impossible to decode, or known.
func TestAGroupIsGoodIfAllOfItsOwnSignaturesAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	key, checker := newKey(t, 0)
	var batch Batch
	for range 200 {
		batch.Reset()
		ends, want := make([]int, 1+random.IntN(5)), []bool{}
		for i := range ends {
			want = append(want, true)
			for range random.IntN(4) {
				message, kind := []byte{byte(batch.Len())}, random.IntN(14)
				switch signature := NewSigner(key).Sign(message); kind {
				case 0:
					batch.Add(checker, nil, signature)
				case 1:
					signature[Size-1] = 0xff
					batch.Add(checker, message, signature)
				case 2, 3:
					batch.AddKnown(kind == 3)
				default:
					batch.Add(checker, message, signature)
				}
				want[i] = want[i] && kind > 2
			}
			ends[i] = batch.Len()
		}
		require.Equal(t, want, batch.CheckGroups(ends))
	}
}

func BenchmarkSign(b *testing.B) {
	key, _ := newKey(b, 0)
	signer, message := NewSigner(key), make([]byte, 100)
	for b.Loop() {
		signer.Sign(message)
	}
}

// BenchmarkCheck does a verifier's work for an exchange: two signatures by a
// key that it has not seen before.
func BenchmarkCheck(b *testing.B) {
	const most = 64
	var keys [most]PublicKey
	var signatures [most][2][Size]byte
	messages := [2][]byte{{0}, {1}}
	for i := range most {
		key, checker := newKey(b, i)
		keys[i], signatures[i] = checker.Key(), [2][Size]byte{NewSigner(key).Sign(messages[0]), NewSigner(key).Sign(messages[1])}
	}
	b.Run("singly", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			checker, _ := NewChecker(keys[i%most])
			checker.Check(messages[0], signatures[i%most][0])
			checker.Check(messages[1], signatures[i%most][1])
		}
	})
	for _, exchanges := range []int{1, 2, 4, 16, most} {
		b.Run(fmt.Sprint("batch of ", exchanges), func(b *testing.B) {
			var batch Batch
			for i := 0; b.Loop(); i++ {
				checker, _ := NewChecker(keys[i%most])
				batch.Add(checker, messages[0], signatures[i%most][0])
				batch.Add(checker, messages[1], signatures[i%most][1])
				if batch.Len() == 2*exchanges {
					batch.Check()
					batch.Reset()
				}
			}
		})
	}
}

// BenchmarkShared checks the 40 carried reports of eight checks, of which so many share each signature.
func BenchmarkShared(b *testing.B) {
	key, _ := newKey(b, 0)
	var signatures [40][Size]byte
	for i := range signatures {
		signatures[i] = NewSigner(key).Sign([]byte{byte(i)})
	}
	for _, together := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprint(together), func(b *testing.B) {
			var batch Batch
			_, checker := newKey(b, 0)
			for b.Loop() {
				batch.Reset()
				checker.proven.slots = nil
				for i := range signatures {
					batch.AddShared(checker, []byte{byte(i / together)}, signatures[i/together])
				}
				batch.Check()
			}
		})
	}
}

// BenchmarkBatch does a coordinator's work: many signatures by a few keys that it knows.
func BenchmarkBatch(b *testing.B) {
	for _, c := range []struct{ size, keys, bad int }{
		{80, 5, 0}, {200, 5, 0}, {320, 5, 0}, {384, 100, 0}, {80, 5, 1}, {320, 5, 1}, {320, 5, 4}, {320, 5, 320},
	} {
		b.Run(fmt.Sprintf("%d by %d keys, %d bad", c.size, c.keys, c.bad), func(b *testing.B) {
			checkers, signatures := make([]*Checker, c.size), make([][Size]byte, c.size)
			for i := range c.size {
				key, checker := newKey(b, i%c.keys)
				checkers[i] = cmp.Or(checkers[i%c.keys], checker)
				signatures[i] = NewSigner(key).Sign(fmt.Append(nil, i))
			}
			for i := range c.bad {
				signatures[i*c.size/c.bad][32] ^= 1
			}
			var batch Batch
			for b.Loop() {
				batch.Reset()
				for i := range c.size {
					batch.Add(checkers[i], fmt.Append(nil, i), signatures[i])
				}
				batch.Check()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*c.size), "µs/signature")
		})
	}
}

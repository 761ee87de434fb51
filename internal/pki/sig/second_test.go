package sig

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

// This file holds Checker and Batch to the same rule written on another library, which shares no code with ours.

func secondPoint(encoded []byte) *edwards25519.Point {
	p, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil || !bytes.Equal(p.Bytes(), encoded) {
		return nil
	}
	return p
}

func smallOrder(p *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}

func hashed(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return s
}

func secondCheck(key PublicKey, message []byte, signature [Size]byte) bool {
	a, r := secondPoint(key[:]), secondPoint(signature[:32])
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if a == nil || r == nil || err != nil || smallOrder(a) {
		return false
	}
	rest := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(hashed(signature[:32], key[:], message), a.Negate(a), s)
	return smallOrder(rest.Subtract(rest, r))
}

// edgePoint is an encoding, and the logarithm of its part in the main subgroup.
type edgePoint struct {
	encoded []byte
	log     *edwards25519.Scalar
}

// edgePoints returns points of small, prime and mixed order, and every encoding of a y beyond the field.
func edgePoints(t *testing.T, name string) (points []edgePoint) {
	t.Helper()
	ofOrder8, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	torsion, zero, log := edwards25519.NewIdentityPoint(), edwards25519.NewScalar(), hashed([]byte(name))
	for range 8 {
		torsion.Add(torsion, secondPoint(ofOrder8))
		require.True(t, smallOrder(torsion))
		mixed := new(edwards25519.Point).ScalarBaseMult(log)
		otherSign := torsion.Bytes() // not canonical where x is 0
		otherSign[31] ^= 0x80
		points = append(points, edgePoint{torsion.Bytes(), zero}, edgePoint{otherSign, zero}, edgePoint{mixed.Add(mixed, torsion).Bytes(), log})
	}
	for i := range byte(2 * 19) {
		points = append(points, edgePoint{slices.Concat([]byte{0xed + i/2}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f | i<<7}), zero})
	}
	return points
}

// edgeSignatures returns the signature that fits the equation, and near misses.
func edgeSignatures(a, r edgePoint, message []byte) [][Size]byte {
	s := edwards25519.NewScalar().MultiplyAdd(hashed(r.encoded, a.encoded, message), a.log, r.log)
	fits := [Size]byte(slices.Concat(r.encoded, s.Bytes()))
	offByOne, highBit := fits, fits
	offByOne[32] ^= 1
	highBit[63] |= 0x80
	return [][Size]byte{fits, offByOne, highBit, [Size]byte(slices.Concat(r.encoded, make([]byte, 32)))}
}

func TestEdgeCasesAgreeWithASecondImplementation(t *testing.T) {
	type signed struct {
		checker   *Checker
		message   []byte
		signature [Size]byte
		good      bool
	}
	var good, all []signed
	for _, a := range edgePoints(t, "key") {
		checker, err := NewChecker(PublicKey(a.encoded))
		point := secondPoint(a.encoded)
		require.Equal(t, point != nil && !smallOrder(point), err == nil, "the key %x", a.encoded)
		if err != nil {
			continue
		}
		for i, r := range edgePoints(t, "nonce") {
			message := fmt.Append(nil, i)
			for _, signature := range edgeSignatures(a, r, message) {
				s := signed{checker, message, signature, secondCheck(checker.Key(), message, signature)}
				require.Equal(t, s.good, checker.Check(message, signature), "the key %x and signature %x", a.encoded, signature)
				if all = append(all, s); s.good {
					good = append(good, s)
				}
				var alone Batch
				alone.Add(checker, message, signature)
				require.Equal(t, s.good, allGood(&alone), "the key %x and signature %x", a.encoded, signature)
			}
		}
	}
	require.Len(t, good, 8*(8+6+8), "each key of mixed order accepts each canonical nonce")

	// The library changes its method with the size of the sum.
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{2, 3, 16, 95, 200, 900} {
		for _, badOneIn := range []int{2, 50, 1 << 30} {
			var batch, whole Batch
			var want []bool
			for range size {
				s := good[random.IntN(len(good))]
				if random.IntN(badOneIn) == 0 {
					s = all[random.IntN(len(all))]
				}
				batch.Add(s.checker, s.message, s.signature)
				whole.Add(s.checker, s.message, s.signature)
				want = append(want, s.good)
			}
			require.Equal(t, want, batch.Check())
			require.Equal(t, !slices.Contains(want, false), allGood(&whole))
		}
	}
}

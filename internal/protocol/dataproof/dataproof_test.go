package dataproof_test

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/dataproof/dataprooftest"
)

func TestAnOpeningOpensItsOwnBlockAndNoOther(t *testing.T) {
	for blocks := 1; blocks <= 21; blocks++ {
		data := dataprooftest.New(1, blocks)
		for number := range data.Blocks {
			opening, _ := data.AppendOpening(nil, number)
			for other := range data.Blocks {
				require.Equal(t, other == number, data.Opens(other, opening), "block %d as %d of %d", number, other, blocks)
			}
			assert.False(t, data.Opens(number, append(slices.Clone(opening), 0)))
			assert.False(t, data.Opens(number, opening[:len(opening)-1]))
		}
	}
}

func TestNoAlteredByteOfAnOpeningOpens(t *testing.T) {
	data := dataprooftest.New(1, 100)
	opening, _ := data.AppendOpening(nil, 77)
	for i := range opening {
		opening[i]++
		require.False(t, data.Opens(77, opening), "byte %d", i)
		opening[i]--
	}
}

func TestPicksAreEvenAndIndependent(t *testing.T) {
	const nonces, parts = 4000, 4
	c := dataproof.Commitment{Blocks: 3 << 36}
	var pairs [parts][parts]float64
	for n := range nonces {
		nonce := [16]byte{byte(n), byte(n >> 8)}
		for place := 0; place < dataproof.MaxSampled; place += 2 {
			pairs[c.Pick(nonce, place)*parts/c.Blocks][c.Pick(nonce, place+1)*parts/c.Blocks]++
		}
	}
	for _, row := range pairs {
		for _, count := range row {
			assert.InEpsilon(t, nonces*dataproof.MaxSampled/2/parts/parts, count, 0.08)
		}
	}
}

func TestADigestHashesTheWholeBlockAfterTheNonce(t *testing.T) {
	nonce, block := [16]byte{1, 2}, dataproof.Block{3, 255: 4}
	var d dataproof.Digest
	d.Add(nonce, 17, &block)
	assert.EqualValues(t, sha256.Sum256(slices.Concat([]byte("regioncheck block v1\x00"), nonce[:], []byte{17}, block[:])), d)
}

func FuzzParse(f *testing.F) {
	text := dataprooftest.New(1, 3).String()
	for _, seed := range []string{text, text[:len(text)-1], text + "\n", strings.TrimPrefix(text, "data1:"),
		dataproof.Commitment{}.String(), dataproof.Commitment{Blocks: dataproof.MaxBlocks + 1}.String()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, given string) {
		c, err := dataproof.Parse(given)
		if err != nil {
			assert.NotEqual(t, text, given)
			return
		}
		assert.Equal(t, given, c.String())
		assert.True(t, c.Blocks >= 1 && c.Blocks <= dataproof.MaxBlocks)
	})
}

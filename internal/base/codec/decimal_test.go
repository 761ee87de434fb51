package codec_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
)

func TestADecimalKeepsEveryBit(t *testing.T) {
	numbers := []float64{math.Copysign(0, -1), math.NaN(), math.Inf(-1), math.MaxFloat64, math.SmallestNonzeroFloat64, 1 << 40}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		numbers = append(numbers, math.Float64frombits(random.Uint64()), float64(random.IntN(4e8)-2e8)/math.Pow10(random.IntN(9)))
	}
	for _, f := range numbers {
		r := codec.NewReader(codec.AppendDecimal(nil, f))
		require.Equal(t, math.Float64bits(f), math.Float64bits(r.Decimal()), f)
		require.NoError(t, r.Close(), f)
	}
	for f, size := range map[float64]int{0: 1, 1: 1, 205: 2, -104.9903: 4, math.Pi: 9} {
		assert.Len(t, codec.AppendDecimal(nil, f), size, f)
	}
}

func TestADecimalHasOneSpelling(t *testing.T) {
	for name, one := range map[string][]byte{"1.0": codec.AppendUvarints(nil, 10<<4|1), "all bits": codec.AppendFloat([]byte{7}, 1)} {
		r := codec.NewReader(one)
		r.Decimal()
		assert.Error(t, r.Close(), name)
	}
}

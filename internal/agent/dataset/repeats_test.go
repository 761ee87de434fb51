package dataset

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof"
)

func TestRepeatsAreCountedAtAnyOffset(t *testing.T) {
	refusal := func(copyBytes int) error {
		one := make([]byte, copyBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(one)
		data := bytes.Repeat(one, 200)
		v := newVariety(uint64(len(data) / dataproof.BlockSize))
		v.add(data)
		_, err := v.guessable()
		return err
	}
	require.ErrorIs(t, refusal(40*dataproof.BlockSize), ErrGuessable)
	for _, copyBytes := range []int{1001, 40*dataproof.BlockSize + 1, 100_001} {
		require.ErrorIs(t, refusal(copyBytes), ErrGuessable)
	}
}

func TestTheShareOfRepeatsOffTheGridIsMeasured(t *testing.T) {
	const size = 8 << 20
	for _, share := range []float64{0, 0.03, 0.1, 0.5} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		copy(data[size-int(share*size):], data[1:])
		v := newVariety(size / dataproof.BlockSize)
		v.add(data)
		got, _ := v.guessable()
		require.InDelta(t, share, got, share/10)
	}
}

func TestFillerAndRepeatsOffTheGridAddUp(t *testing.T) {
	const size, part = 8 << 20, 256 << 10
	for _, pattern := range []string{"\x00", "0123456789abcdef"} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		copy(data, bytes.Repeat([]byte(pattern), part/len(pattern)))
		copy(data[size-part:], data[part+1:])
		v := newVariety(size / dataproof.BlockSize)
		v.add(data)
		got, err := v.guessable()
		require.ErrorIs(t, err, ErrGuessable)
		require.InDelta(t, 2.0*part/size, got, 0.005)
	}
}

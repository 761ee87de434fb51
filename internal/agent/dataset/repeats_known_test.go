//go:build known

package dataset

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/protocol/dataproof"
)

func TestKnownRepeatsOffTheGridAreNotCounted(t *testing.T) {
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
	knowntest.Fails(t, "data-repeats-off-the-grid", func(t require.TestingT) { require.ErrorIs(t, refusal(40*dataproof.BlockSize+1), ErrGuessable) })
}

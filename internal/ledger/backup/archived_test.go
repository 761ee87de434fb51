package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestOneMissingPackAmongManyIsFound(t *testing.T) {
	archive, packs := new(packtest.Archive), make([]pack.Info, 10*sampled)
	for i := range packs {
		packs[i].Sum = [32]byte{byte(i), byte(i >> 8)}
		archive.Objects.Store(packs[i].Name(), []byte{1})
	}
	for _, lost := range packs[:2] { // No sample has both.
		archive.Objects.Delete(lost.Name())
		missing, err := missingFrom(t.Context(), archive, packs)
		require.NoError(t, err)
		require.Equal(t, []pack.Info{lost}, missing)
		archive.Objects.Store(lost.Name(), []byte{1})
	}
}

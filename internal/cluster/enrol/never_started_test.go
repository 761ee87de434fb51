package enrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestNoVerifierIsExcusedUntilEnoughHaveStarted(t *testing.T) {
	c, names := catalog.New(catalogtest.New()), []string{"a", "b", "c", "d", "e"}
	for _, name := range names[:4] {
		require.Empty(t, NeverStarted(c.Snapshot(), names))
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			starts.Put(tx, name, lastStart{})
			return nil
		}))
	}
	require.Equal(t, names[4:], NeverStarted(c.Snapshot(), names))
}

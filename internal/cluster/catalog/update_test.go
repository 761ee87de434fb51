package catalog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestOnlyThePartsAfterTheFirstWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(catalogtest.New())
		for _, parts := range []int{1, 3} {
			began := time.Now()
			require.NoError(t, c.Update(t.Context(), func(tx *Tx) error {
				for range parts {
					things.Put(tx, "a/1", "")
					tx.Cut()
				}
				return nil
			}))
			assert.Equal(t, time.Duration(parts-1)*partEvery, time.Since(began))
		}
	})
}

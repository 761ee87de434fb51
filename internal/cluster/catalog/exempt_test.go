package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

var scarce = catalog.NewKind[int]("scarce").WithQuota(catalog.Quota{What: "scarce things", All: 1})

func TestAnExemptChangePassesAQuota(t *testing.T) {
	c := catalog.New(catalogtest.New())
	add := func(id string, exempt bool) error {
		return c.Update(t.Context(), func(tx *catalog.Tx) error {
			if scarce.Put(tx, id, 0); exempt {
				tx.Exempt()
			}
			return nil
		})
	}
	require.NoError(t, add("a", false))
	require.ErrorContains(t, add("b", false), "scarce things")
	require.NoError(t, add("b", true))
}

package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestFindSeesWhatAnotherCoordinatorHasJustWritten(t *testing.T) {
	store := catalogtest.New()
	writer, reader := catalog.New(store), catalog.New(store)
	require.NoError(t, writer.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "northline", catalog.Tenant{FreshSeconds: 60})
		return nil
	}))
	_, found := catalog.Tenants.Get(reader.Snapshot(), "northline")
	require.False(t, found)

	tenant, found, err := catalog.Tenants.Find(t.Context(), reader, "northline")
	require.NoError(t, err)
	require.True(t, found)
	require.EqualValues(t, 60, tenant.FreshSeconds)

	_, found, err = catalog.Tenants.Find(t.Context(), reader, "southline")
	require.NoError(t, err)
	require.False(t, found)
}

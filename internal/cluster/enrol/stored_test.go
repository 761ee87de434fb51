package enrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

func TestCoordinatorsAreFoundInAStoredCatalog(t *testing.T) {
	store := catalogtest.New()
	require.NoError(t, catalog.New(store).Update(t.Context(), func(tx *catalog.Tx) error {
		for name, role := range map[string]string{"c1": "coordinator", "l1": "ledger", "v1": "verifier", "west": "coordinator"} {
			Nodes.Put(tx, name, Node{Spec: api.NodeSpec{Name: name, Role: role}})
		}
		catalog.Tenants.Put(tx, "north", catalog.Tenant{})
		return nil
	}))
	names, err := CoordinatorsIn(func(r ledger.Range) (ledger.Rows, error) { return store.Scan(t.Context(), r) })
	require.NoError(t, err)
	require.Equal(t, []string{"c1", "west"}, names)
}

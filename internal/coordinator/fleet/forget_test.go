package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestAnErasureDoesNotWriteTheNameOfASubjectThatWasNoServer(t *testing.T) {
	store := catalogtest.New()
	s := New(Config{Catalog: catalog.New(store)})
	require.NoError(t, s.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "northline", catalog.Tenant{})
		return s.Forget(t.Context(), tx, "northline", "alice")
	}))
	require.Len(t, store.Saved, 1)
	require.NotContains(t, fmt.Sprint(store.Saved), "alice")
}

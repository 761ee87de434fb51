//go:build known

package catalog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestKnownNothingIsListedDuringAnUpgradeThatTheEarlierReleaseCannotMakeAgain(t *testing.T) {
	store := catalogtest.NewAt(version.V2)
	require.NoError(t, catalog.New(store).Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "north", catalog.Tenant{Closed: true})
		return nil
	}))
	list, err := store.Saved[0].List()
	require.NoError(t, err)
	require.Len(t, list.Lasting, 1)
	knowntest.Fails(t, "restore-after-going-back", func(t require.TestingT) {
		for _, w := range list.Lasting[0].Writes {
			require.False(t, strings.Contains(w.Key, "/closure/"), "0.6.0 does not know %s", w.Key)
		}
	})
}

package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/catalog"
)

func TestARepeatedRequestDoesNotBringBackAnErasedServer(t *testing.T) {
	r, once := newRig(t), client.Once(t.Context())
	r.enrol("gone")
	_, err := r.other.Enrol(t.Context(), []api.Server{{Name: "gone", Placement: denver, Key: r.key("gone").Public().String()}})
	require.NoError(t, err)
	for _, tenant := range []*client.Client{r.tenant, r.other} {
		_, err := tenant.RemoveServers(once, []string{"gone"})
		require.NoError(t, err)
	}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "gone") }))
	_, err = r.tenant.RemoveServers(once, []string{"gone"})
	require.ErrorContains(t, err, "no longer kept")
	removed, err := r.other.RemoveServers(once, []string{"gone"})
	require.NoError(t, err)
	require.Len(t, removed, 1)
}

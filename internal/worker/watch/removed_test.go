package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
)

func TestNoServerIsAddedWhileTooManyRemovedOnesHaveEvidence(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b", "c")
	r.check("a", casper)
	r.remove("a")
	require.NoError(t, r.storeNow(t.Context(), cobalt))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		last, _ := seals.Read(tx, cobalt)
		require.Equal(t, 1, last.Removed)
		last.Removed += mostRemembered
		seals.Put(tx, cobalt, last)
		return nil
	}))
	_, err := r.tenant.Enrol(t.Context(), []api.Server{{Name: "d", Placement: denver}})
	apitest.RequireProblem(t, err, api.CodeConflict, "erase some")
	r.change("b", api.ServerChange{IntervalSeconds: 30})
	r.remove("c")
}

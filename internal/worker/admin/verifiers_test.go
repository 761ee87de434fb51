package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/cluster/enrol"
)

func TestARecoveryLeavesAVerifierDrainedOnlyIfItLastWas(t *testing.T) {
	store := catalogtest.New()
	c := catalog.New(store)
	rewrite := func(tx *catalog.Tx) error { // as a rotation of its keys does
		verifier, _ := catalog.Verifiers.Read(tx, "v1")
		catalog.Verifiers.Put(tx, "v1", verifier)
		tx.Describe("gave it new keys")
		return nil
	}
	drain := func(draining bool) {
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			if draining {
				return enrol.Drain(tx, []string{"v1"}, 0)
			}
			return enrol.Undrain(tx, []string{"v1"}, false)
		}))
	}
	draining := func() bool {
		snapshot, err := c.Sync(t.Context())
		require.NoError(t, err)
		verifier, _ := catalog.Verifiers.Get(snapshot, "v1")
		return verifier.Draining
	}
	require.NoError(t, c.Update(t.Context(), rewrite))
	store.Lose(t, func() {
		drain(true)
		require.NoError(t, c.Update(t.Context(), rewrite))
		drain(false)
	})()
	require.False(t, draining())
	store.Lose(t, func() { drain(true) })()
	require.True(t, draining())
}

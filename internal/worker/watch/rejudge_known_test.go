//go:build known

package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestKnownAfterARemovalAnyNewBorderEndsOutside(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	edits["removed and enrolled again"](r)
	require.Equal(t, "outside", r.state("a"))
	standing := r.delayUnder(41.2)
	knowntest.Fails(t, "outside-lapses", func(t require.TestingT) { require.Equal(t, "outside", standing) })
}

func TestKnownARejectionThatLapsedUnderAWideBorderIsNotJudgedAgain(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	require.NotEqual(t, "outside", r.delayUnder(44))
	standing := r.delayUnder(41.2)
	knowntest.Fails(t, "outside-lapses", func(t require.TestingT) { require.Equal(t, "outside", standing) })
}

func TestKnownAfterAnotherRegionAndBackAnyNewBorderEndsOutside(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	require.Equal(t, "outside", r.delayUnder(41.2))
	edits["another region and back"](r)
	standing := r.delayUnder(41.3)
	knowntest.Fails(t, "outside-lapses", func(t require.TestingT) { require.Equal(t, "outside", standing) })
}

func TestKnownAnyNewBorderEndsARejectionFromBeforeTheFinish(t *testing.T) {
	standingIfRejectedAt := func(active version.Cluster) string {
		store := catalogtest.NewAt(active)
		r := rejectedInCasper(newRigOn(t, store))
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		store.Finish()
		_, err := r.Catalog.Sync(t.Context())
		require.NoError(t, err)
		require.Equal(t, "outside", r.state("a"))
		return r.delayUnder(41.2)
	}
	require.Equal(t, "outside", standingIfRejectedAt(version.V3))
	standing := standingIfRejectedAt(version.V2)
	knowntest.Fails(t, "outside-lapses", func(t require.TestingT) { require.Equal(t, "outside", standing) })
}

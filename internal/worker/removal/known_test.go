//go:build known

package removal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAnErasureReachesOtherRegionsFeedsAfterAnExpiryOrAShortCount(t *testing.T) {
	r := newRig(t)
	reachesOthers := func() bool {
		r.checkAnn(t, nil)
		made, err := r.eraser.Erase(t.Context(), "ann")
		require.NoError(t, err)
		erasure, found, err := removals.Get(t.Context(), r.service.Catalog, "north/"+made.ID)
		require.NoError(t, err)
		require.True(t, found)
		return erasure.MayConcern([]string{"other"})
	}
	require.False(t, reachesOthers())
	r.hidden.Store(true)
	uncounted := reachesOthers()
	r.hidden.Store(false)
	require.NoError(t, r.service.expire(t.Context(), "north", dueAt(time.Now().Add(day))))
	afterExpiry := reachesOthers()
	knowntest.Fails(t, "feed-other-regions-erasures", func(t require.TestingT) { require.False(t, uncounted) })
	knowntest.Fails(t, "feed-other-regions-erasures", func(t require.TestingT) { require.False(t, afterExpiry) })
}

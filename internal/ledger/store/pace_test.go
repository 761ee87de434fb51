package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTheIndexIsWrittenFasterTheLongerAPurgeWaitsForIt(t *testing.T) {
	t.Parallel()
	s := mustOpenSmall(t, vfs.NewMem(), nil)
	defer s.Close()
	pace := func() float64 {
		s.index.pacedAt = time.Time{}
		s.index.keepPace()
		return float64(s.index.pace.Limit())
	}
	s.index.compacting.Store(new(time.Now().Add(-3 * hurryEvery)))
	require.GreaterOrEqual(t, pace(), 8.0*indexRate)
	require.NoError(t, s.index.purge(t.Context(), 0))
	require.InDelta(t, indexRate, pace(), 1)
}

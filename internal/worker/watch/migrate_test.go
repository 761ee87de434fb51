package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

func TestWhatTheFirstReleaseStoredIsRewrittenOnce(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for i := range partSize + 1 {
			stamp := fmt.Sprint("S", i)
			formerServers.Put(tx, scoped(cobalt, stamp), server{Server: api.Server{Name: stamp, Placement: denver}, Stamp: stamp, SinceMs: fromMs, UntilMs: fromMs + 1000})
		}
		firstProgress.Put(tx, cobalt, legacyProgress{})
		return nil
	}))
	r.fail(time.Minute)
	var saved [2]int
	for i := range saved {
		report, err := r.coordinator().report(t.Context(), cobalt, fromMs, r.NowMs())
		require.NoError(t, err)
		require.Len(t, report.Servers, partSize+1)
		_, err = r.coordinator().status(t.Context(), cobalt)
		require.NoError(t, err)
		saved[i] = len(r.store.Saved)
	}
	require.Equal(t, saved[0], saved[1])
	_, left, err := firstProgress.Get(t.Context(), r.Catalog, cobalt)
	require.NoError(t, err)
	require.False(t, left)
}

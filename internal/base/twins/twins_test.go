package twins

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRunsThatOverlapAreNamed(t *testing.T) {
	var w Watch
	now := time.Unix(0, 0)
	hear := func(lasting time.Duration, runs ...uint64) {
		for end := now.Add(lasting); now.Before(end); now = now.Add(100 * time.Millisecond) {
			for _, id := range runs {
				w.Hear(now, "a", id)
			}
		}
	}
	for id := range uint64(3 * runsKept) {
		hear(3*overlap, id)
		hear(overlap/2, id+1, id)
		require.Empty(t, w.Names(now), "a restart, with late last words")
	}
	hear(2*overlap, 100, 101)
	require.Equal(t, []string{"a"}, w.Names(now))
	hear(memory, 100)
	require.Empty(t, w.Names(now), "the newer one has been stopped")
}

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

// A kernel goes on sending what a dead process wrote, at intervals that double while the link is down.
func TestLastWordsThatComeLongAfterACutAreNoTwin(t *testing.T) {
	var w Watch
	start := time.Unix(0, 0)
	w.Hear(start, "a", 1)
	for at := 7 * time.Second; at < 20*time.Second; at += 100 * time.Millisecond {
		if w.Hear(start.Add(at), "a", 2); at == 12*time.Second || at == 13*time.Second {
			w.Hear(start.Add(at), "a", 1)
		}
		require.Empty(t, w.Names(start.Add(at)))
	}
}

//go:build known

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownSlotsThatAreWithheldInAnOutageRaiseNoAlert(t *testing.T) {
	flagged := func(inOutages bool) bool {
		w := newWatched()
		for range FlagPoints {
			if inOutages {
				w.outage(1)
			}
			w.now++ // This slot was unlucky.
			w.play(1, api.Confirmed, 0, 0)
		}
		return w.Score.Flagged
	}
	require.True(t, flagged(false))
	hidden := flagged(true)
	knowntest.Fails(t, "slots-withheld-in-an-outage", func(t require.TestingT) { require.True(t, hidden) })
}

//go:build known

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAServerThatWasNeverConfirmedIsNotScored(t *testing.T) {
	confirmed := newWatched()
	never := &watched{Server: New(confirmed.Terms, 1), now: 1000}
	confirmed.play(30, api.Inconclusive, 1, 1, 1)
	never.play(30, api.Inconclusive, 1, 1, 1)
	require.Equal(t, 30, confirmed.counts.Slow)
	knowntest.Fails(t, "moved-data-never-scored", func(t require.TestingT) { require.NotZero(t, never.counts.Slow) })
}

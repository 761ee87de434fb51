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

func TestKnownASlotThatIsWithheldInAnOutageIsNotMissed(t *testing.T) {
	w := newWatched()
	w.outage(1)
	w.now++ // The host had this slot's challenge, and submits nothing.
	w.play(1, api.Confirmed, 0, 0, 0)
	knowntest.Fails(t, "slots-withheld-in-an-outage", func(t require.TestingT) { require.NotZero(t, w.counts.Missed) })
}

func TestKnownACutOfUDPThatNoPingMeetsMakesASlotSlow(t *testing.T) {
	w := newWatched()
	w.play(1, api.Confirmed, 3, 3, 3) // Each verifier lost three probes, and no excuse is on record.
	knowntest.Fails(t, "honest-slots-signed-as-lost", func(t require.TestingT) { require.Zero(t, w.counts.Slow) })
}

// Each slot has two answers that a burst of loss or a queue has made late. A host that has moved 2% of its data gets the same.
func TestKnownABadRouteGetsAnHonestServerFlagged(t *testing.T) {
	confirmed := newWatched()
	unprovable := &watched{Server: New(confirmed.Terms, 1), now: 1000}
	confirmed.play(FlagPoints/SlowPoints, api.Confirmed, 2, 2, 2)
	unprovable.playWithoutWitnesses(FlagPoints/SlowPoints, 2, 0, "y")
	for _, w := range []*watched{confirmed, unprovable} {
		knowntest.Fails(t, "lossy-link-flagged", func(t require.TestingT) { require.NotEqual(t, api.CauseSlowAnswers, w.standing().Cause) })
	}
}

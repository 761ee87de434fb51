//go:build known

package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func TestKnownASlowClockCountsUntilItIsFound(t *testing.T) {
	w := newWorld(t, 5, 2*ms)
	w.blameNobody(time.Minute)
	m := w.machines[0]
	m.slow = 0.02
	lease := w.lease(m.fake)
	w.blameNobody(time.Second)
	knowntest.Fails(t, "slow-clock-before-found", func(t require.TestingT) { require.NotEmpty(t, m.since(lease)) })
}

func TestKnownClocksThatAreSlowWithTheCoordinatorsAreNotFound(t *testing.T) {
	w := newWorld(t, 5, 2*ms)
	w.fast, w.slew = -0.07, 0.07 // Its time daemon keeps the monotonic clock true.
	for _, m := range w.machines[:4] {
		m.slow = 0.07
	}
	w.blameNobody(2 * time.Minute)
	knowntest.Fails(t, "slow-with-the-coordinators", func(t require.TestingT) { require.False(t, w.countsASlowClock()) })
}

func TestKnownAClockThatStandsStillTwiceInAnExchangeCounts(t *testing.T) {
	w := newWorld(t, 5, 0).near(ms)
	w.blameNobody(time.Minute)
	m := w.machines[0]
	lease := w.lease(m.fake)
	for range 2 {
		m.own -= 15 * ms
		w.blameNobody(50 * ms)
	}
	knowntest.Fails(t, "clock-stands-still-twice", func(t require.TestingT) { require.NotEmpty(t, m.since(lease)) })
}

func TestKnownACutWhileNoCoordinatorRanVoidsNothing(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	old := learntRig(t, id)
	lease := old.lease(old.fleet[0])
	old.clock += 7 * time.Second // Nobody hears any verifier in this time.
	r := old.successor(id, old.notes()...)
	require.True(t, r.Ready())
	knowntest.Fails(t, "cut-that-nobody-saw", func(t require.TestingT) { require.NotEmpty(t, r.fleet[0].since(lease)) })
}

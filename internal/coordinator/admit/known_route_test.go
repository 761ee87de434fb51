//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

// The round trip grows by 200 ms in three steps, so no bank sees a leap. The load fits once TCP has opened its window.
func TestKnownAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown(t *testing.T) {
	t.Parallel()
	refusedWhile := func(opening time.Duration) (refused float64) {
		for _, seed := range []uint64{0, 4} {
			grown := trouble{span: span{4 * time.Second, time.Minute}, delay: 67 * ms, window: 0.15, opening: opening}
			s := sim{seed: seed, link: 15000, coordinators: 2, trouble: grown, patient: true}
			large, _ := s.beside(steady(0, 9, 6000))
			require.Less(t, large.longest(), 2*time.Second)
			require.Equal(t, 1.0, large.admittedShare(8, 9), "it ends by itself")
			refused += sum(large.asked, 0, 9) - sum(large.admitted, 0, 9)
		}
		return refused
	}
	require.Zero(t, refusedWhile(700*ms))
	refused := refusedWhile(time.Second)
	knowntest.Fails(t, "route-grows", func(t require.TestingT) { require.Zero(t, refused) })
}

// Neither the ledger nor its link has a limit here, and every save takes the three hops' delay.
func TestKnownARouteThatGrowsToOverASecondRefusesMostAsks(t *testing.T) {
	t.Parallel()
	play := func(hop time.Duration) (admitted float64, longest time.Duration) {
		s := sim{coordinators: 2, trouble: trouble{span: span{4 * time.Second, time.Minute}, delay: hop}, patient: true}
		large, _ := s.beside(steady(0, 36, 310))
		t.Logf("hops of %v: waited %v, admitted %v", hop, large.longest(), large.admitted[:36])
		return large.admittedShare(4, 20), large.longest()
	}
	admitted, longest := play(100 * ms)
	require.Equal(t, 1.0, admitted)
	require.Less(t, longest, 2*time.Second)
	admitted, longest = play(400 * ms)
	knowntest.Fails(t, "route-grows", func(t require.TestingT) { require.Greater(t, admitted, 0.9) })
	waitsTooLong(t, "route-grows", longest)
}

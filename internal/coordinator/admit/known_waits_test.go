//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

// waitsTooLong expects an admitted check to have waited for 2 s or more.
func waitsTooLong(t *testing.T, bug string, longest time.Duration) {
	t.Helper()
	knowntest.Fails(t, bug, func(t require.TestingT) { require.Less(t, longest, 2*time.Second) })
}

func TestKnownQuickerProversOvertakeSlowOnesAndQueue(t *testing.T) {
	waitsTooLong(t, "provers-overtake", overtaking(1800*ms))
}

// Answers come in bursts, as they do while the leader tries other routes for its entries.
func TestKnownAFallToAThirdQueuesTooLong(t *testing.T) {
	s := sim{link: 2400, narrowed: 800, distance: 24 * ms, hold: 100 * ms, patient: true, relayStalls: stolen(0, 0.5, 100*ms)}
	large, _ := s.beside(steady(0, 10, 2000))
	waitsTooLong(t, "capacity-falls", large.longest())
}

func TestKnownSlowProversQueueOnAStarvedCoordinator(t *testing.T) {
	s := sim{cores: 1500, taken: 0.8, coordinators: 1, hold: 10 * time.Second}
	large, _ := s.beside([][2]float64{{0, 0}, {1, 3000}, {15, 3000}, {15, 0}, {25, 0}})
	waitsTooLong(t, "slow-rush", large.longest())
}

// The limit is dropped while the demand is little over the capacity, and returns only once the saves queue. A steeper rush keeps it.
func TestKnownSlowProversJustOverAThinLinkQueue(t *testing.T) {
	t.Parallel()
	play := func(rate float64, pauses ...span) time.Duration {
		slow := &flow{tenant: "northline", rate: steady(0, 30, rate), hold: 5 * time.Second}
		s := sim{seed: 1, link: 500, coordinators: 12, seconds: 45, patient: true, spareTries: 2, pauses: pauses, flows: []*flow{slow}}
		s.run()
		require.Equal(t, sum(slow.admitted, 0, 30), sum(slow.good, 0, 30), "every admitted check gets its verdict")
		t.Logf("%.0f a second, pauses %v: waited %v, admitted %v", rate, pauses, slow.longest(), slow.admitted[:30])
		return slow.longest()
	}
	require.Less(t, play(1200), 2*time.Second)
	waitsTooLong(t, "collapse-after-a-zone-returns", play(600))

	pause := span{26 * time.Second, 5 * time.Second}
	require.Less(t, play(400, pause)-pause.length, 2*time.Second)
	waitsTooLong(t, "collapse-after-a-zone-returns", play(600, pause)-pause.length)
}

// Saves come to take 1.2 s. The windows open only once the leader has seen that twice.
func TestKnownARouteThatGrowsToOverASecondQueuesAtFirst(t *testing.T) {
	s := sim{coordinators: 2, trouble: trouble{span: span{4 * time.Second, time.Minute}, delay: 400 * ms}, patient: true}
	large, _ := s.beside(steady(0, 36, 310))
	require.Less(t, large.longest(), 3*time.Second)
	waitsTooLong(t, "route-grows", large.longest())
}

// With no admission, the ledger would work off the backlog of these draws with no check late.
func TestKnownAHerdThatMeetsStallsOrADipIsRefusedInPart(t *testing.T) {
	refused := 0.0
	for _, trouble := range []string{"stalls", "a dip in the leap"} {
		for seed := range uint64(herdDraws) {
			s, heedless := herd(trouble, seed), herd(trouble, seed)
			if s.run(); len(s.flows[0].refused) == 0 {
				continue
			}
			heedless.heedless = true
			if heedless.run(); heedless.flows[0].late == 0 {
				refused += sum(s.flows[0].asked, 0, herdSeconds) - sum(s.flows[0].admitted, 0, herdSeconds)
			}
		}
	}
	knowntest.Fails(t, "short-waits-refused", func(t require.TestingT) { require.Zero(t, refused) })
}

// The leader's host stalls as the link narrows. That silence is taken for a longer route.
func TestKnownAFallThatBeginsWithASilenceQueuesTooLong(t *testing.T) {
	waitsTooLong(t, "fall-after-a-silence", fallAfter(700*ms, 400))
}

func TestKnownAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown(t *testing.T) {
	refusing := refusingWhile(t, time.Second)
	knowntest.Fails(t, "route-grows", func(t require.TestingT) { require.Empty(t, refusing) })
}

package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// refusingWhile returns the seeds, of the first twelve, on which asks are refused while TCP doubles its window in that time.
// The round trip grows by 200 ms in three steps, and the load fits once that window is open.
func refusingWhile(t *testing.T, opening time.Duration) (seeds []uint64) {
	t.Helper()
	for seed := range uint64(12) {
		grown := trouble{span: span{4 * time.Second, time.Minute}, delay: 67 * ms, window: 0.15, opening: opening}
		s := sim{seed: seed, link: 15000, coordinators: 2, trouble: grown, patient: true}
		large, _ := s.beside(steady(0, 9, 6000))
		require.Less(t, large.longest(), 2*time.Second)
		require.Greater(t, large.admittedShare(0, 9), 0.97)
		require.Equal(t, 1.0, large.admittedShare(8, 9), "it ends by itself")
		if len(large.refused) > 0 {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

func TestFewAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown(t *testing.T) {
	t.Parallel()
	assert.Empty(t, refusingWhile(t, 700*ms))
	assert.LessOrEqual(t, len(refusingWhile(t, time.Second)), 5, "those five are an open bug")
}

// Neither the ledger nor its link has a limit here, and every save takes the three hops' delay.
func TestARouteThatGrowsToOverASecondRefusesFewAsks(t *testing.T) {
	t.Parallel()
	for hop, least := range map[time.Duration]float64{100 * ms: 1, 400 * ms: 0.9} {
		s := sim{coordinators: 2, trouble: trouble{span: span{4 * time.Second, time.Minute}, delay: hop}, patient: true}
		large, _ := s.beside(steady(0, 36, 310))
		t.Logf("hops of %v: waited %v, admitted %v", hop, large.longest(), large.admitted[:36])
		assert.GreaterOrEqual(t, large.admittedShare(4, 20), least)
		assert.True(t, least < 1 || large.longest() < 2*time.Second)
	}
}

// A sync carries any number of saves, so refusals would hasten nothing. Only the first silence passes for a stall.
func TestSlowDisksAreNotLoad(t *testing.T) {
	for _, sync := range []time.Duration{200 * ms, 300 * ms} {
		for _, rate := range []float64{60, 200, 1000} {
			t.Run(fmt.Sprint(sync, ", ", rate), func(t *testing.T) {
				t.Parallel()
				f := &flow{tenant: "northline", rate: steady(0, 29, rate)}
				(&sim{seconds: 29, coordinators: 2, sync: sync, patient: true, saveBytes: 570, flows: []*flow{f}}).run()
				t.Log(f.refused, f.p99(4, 29))
				assert.Greater(t, f.admittedShare(4, 29), 0.95)
				assert.Equal(t, 1.0, f.admittedShare(9, 29))
				assert.Less(t, f.p99(12, 29), 5*sync)
			})
		}
	}
}

// fallAfter narrows the link under 3,000 checks a second, while the leader stalls. It returns the longest wait.
func fallAfter(silence time.Duration, narrowed float64) time.Duration {
	s := sim{link: 4000, narrowed: narrowed, distance: 24 * ms, patient: true, stalls: []span{{4*time.Second + tick, silence}}}
	large, _ := s.beside(steady(0, 24, 3000))
	return large.longest()
}

// The round trip leaps, as it does on a longer route. With no silence these falls have waits of 1.8 and 5.9 s.
func TestAShortSilenceDoesNotExcuseTheFallThatItBegins(t *testing.T) {
	t.Parallel()
	assert.Less(t, fallAfter(200*ms, 1300), 3*time.Second)
	assert.Less(t, fallAfter(200*ms, 400), 10*time.Second)
}

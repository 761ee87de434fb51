package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The round trip grows by 200 ms in three steps. The load fits once TCP has opened its window.
func TestNoAskIsRefusedWhileTCPOpensOnARouteThatHasGrown(t *testing.T) {
	t.Parallel()
	for _, opening := range []time.Duration{700 * ms, time.Second} {
		for _, seed := range []uint64{0, 4} {
			grown := trouble{span: span{4 * time.Second, time.Minute}, delay: 67 * ms, window: 0.15, opening: opening}
			s := sim{seed: seed, link: 15000, coordinators: 2, trouble: grown, patient: true}
			large, _ := s.beside(steady(0, 9, 6000))
			assert.Less(t, large.longest(), 2*time.Second)
			assert.Empty(t, large.refused)
		}
	}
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

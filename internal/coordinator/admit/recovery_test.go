package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The stall leaves a noisy delay of 40 to 80 ms more, which looks like the queue that a budget aims at.
func TestTheBudgetReturnsAfterAStallThatLeavesADelay(t *testing.T) {
	stall := []span{{3 * time.Second, 9 * time.Second}}
	for name, s := range map[string]sim{"the same leader": {stalls: stall}, "a new leader": {pauses: stall, coldTrips: 10}} {
		for _, jitter := range []time.Duration{13 * ms, 20 * ms} {
			t.Run(fmt.Sprint(name, ", ", jitter), func(t *testing.T) {
				t.Parallel()
				s := s
				s.link, s.patient, s.distance, s.coordinators = 15000, true, 20*ms, 4
				s.trouble = trouble{span: span{12 * time.Second, time.Minute}, delay: 10 * ms, jitter: jitter}
				large, _ := s.beside(steady(0, 18, 9900))
				t.Log(large.admitted[12:18], large.p99(14, 18))
				assert.Greater(t, large.goodShare(14, 18), 0.97)
				assert.Less(t, large.p99(14, 18), time.Second)
			})
		}
	}
}

func TestACapacityThatFellInAStallIsNotTriedAgain(t *testing.T) {
	s := sim{link: 11000, narrowed: 3300, patient: true, distance: 20 * ms, coordinators: 4, pauses: []span{{4001 * ms, 3 * time.Second}}}
	s.trouble = trouble{span: span{7 * time.Second, time.Minute}, delay: 13 * ms, jitter: 13 * ms}
	large, _ := s.beside(steady(0, 20, 9900))
	t.Log(large.admitted[7:20], large.p99(13, 20))
	assert.Less(t, float64(slices.Max(large.admitted[7:20])), 1.25*s.narrowed)
}

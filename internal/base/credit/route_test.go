package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// After its first waits, half of the load is served for two seconds.
func TestOnlyALeapThatLastsIsALongerRoute(t *testing.T) {
	for name, c := range map[string]struct {
		first   []time.Duration
		limited bool
	}{
		"a route":              {[]time.Duration{202 * ms}, false},
		"a route in two steps": {[]time.Duration{50 * ms, 202 * ms}, false},
		"a pause":              {[]time.Duration{202 * ms, 50 * ms}, true},
		"a queue":              {[]time.Duration{50 * ms, 110 * ms, 170 * ms, 230 * ms}, true},
	} {
		for _, later := range []time.Duration{1400 * ms, 1600 * ms} { // The first is never a queue that would end the excuse by itself.
			p := carrying(1000)
			p.Shared = true
			for _, wait := range c.first {
				p.play(2*p.Step, claimOf(1000, 1000, 500, wait), claimOf(1000, 1000, 500, wait))
			}
			slow := behind(claimOf(1000, 1000, 500, later), 1600*ms)
			assert.Equal(t, c.limited, p.play(2*time.Second, slow, slow).Budget > 0, name)
			assert.Positive(t, p.play(time.Second, slow, slow).Budget, name)
		}
	}
}

func TestAFloodsFirstWaitIsNoFloor(t *testing.T) {
	p, flooded := carrying(50), claimOf(2000, 2000, 100, 300*ms)
	p.Shared = true
	assert.Equal(t, 2*ms, p.play(2*p.Step, flooded, flooded).Floor)
	assert.Equal(t, 2*ms, p.floor)
}

// Both leave a long wait. Only a pause is followed by quick round trips.
func TestASlowDiskIsToldFromAPauseByItsRoundTrips(t *testing.T) {
	for later, floor := range map[time.Duration]time.Duration{900 * ms: 900 * ms, 40 * ms: 40 * ms} {
		p, claim := carrying(1000), claimOf(1000, 1000, 1000, 900*ms)
		p.Shared, claim.Trip = true, claim.Wait
		assert.Equal(t, 2*ms, p.play(2*p.Step, claim, claim).Floor, "no window may open yet")
		claim.Trip = later
		assert.Equal(t, floor, p.play(500*ms, claim, claim).Floor)
	}
}

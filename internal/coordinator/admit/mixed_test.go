package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// longestWait plays flows on a link of 2,000 saves a second.
func longestWait(seconds int, flows ...*flow) (longest time.Duration) {
	s := sim{link: 2000, seconds: seconds, flows: flows, distance: 24 * ms, patient: true}
	s.run()
	for _, f := range flows {
		longest = max(longest, f.longest())
	}
	return longest
}

// Until they return, the slow provers look like ones that have left.
func TestOneTenantsQuickProversDoNotHideItsSlowOnes(t *testing.T) {
	t.Parallel()
	quick := &flow{tenant: "northline", rate: steady(0, 45, 1500)}
	slow := &flow{tenant: "northline", rate: steady(5, 45, 2500), hold: 10 * time.Second}
	assert.Less(t, longestWait(45, quick, slow), 2*time.Second)
	assert.Greater(t, (sum(quick.verdicts, 15, 45)+sum(slow.verdicts, 15, 45))/30, 0.9*2000)
}

// overtaking has provers that take so long rush a ledger that is promised to ones of 10 to 15 s.
func overtaking(hold time.Duration) time.Duration {
	return longestWait(45,
		&flow{tenant: "eastline", rate: steady(0, 45, 5000), hold: 10 * time.Second},
		&flow{tenant: "northline", rate: steady(25, 45, 6000), hold: hold})
}

func TestAQueueOnTopOfSlowProversStopsAllAsks(t *testing.T) {
	t.Parallel()
	assert.Less(t, overtaking(800*ms), 3500*ms)
}

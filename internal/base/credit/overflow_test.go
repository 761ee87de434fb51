package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAWaitIsLimitedAtOnceIfTheResourceOverflows(t *testing.T) {
	for _, overflowing := range []bool{false, true} {
		b, now := NewBank(Ledger), time.Duration(0)
		claim := Claim{Demand: 1000, Admitted: 1000, Arrived: 1000, MeanArrived: 1000, Served: 1000, Wait: 5 * ms}
		for ; now < 5*time.Second; now += b.Step {
			b.Claim(now, 1, claim)
		}
		b.Overflowing, claim.Served, claim.Open, claim.Wait = overflowing, 200, 60, 300*ms
		for range rateSteps - 1 { // A rate of service is a mean of the last steps.
			assert.Equal(t, overflowing, b.Claim(now, 1, claim).Budget > 0)
			now += b.Step
		}
		for ; now < 10*time.Second; now += b.Step {
			g := b.Claim(now, 1, claim)
			assert.Equal(t, overflowing, g.Budget > 0 && g.Budget < 200)
			assert.Equal(t, 5*ms, g.Floor)
		}
	}
}

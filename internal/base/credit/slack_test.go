package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// rushedAt returns a leader's bank that serves 2,000 a second. Its demand has slowly grown to so many times that, and its queue to 300 ms.
func rushedAt(times float64) (*played, Claim) {
	p := carrying(1000)
	p.Shared = true
	claim := claimOf(1000*times, 1000, 1000, 2*ms)
	p.play(2*time.Second, claim, claim)
	for wait := 30 * ms; wait <= 300*ms; wait += 30 * ms {
		claim = claimOf(1000*times, 1000*times, 1000, wait)
		p.play(p.Step, claim, claim)
	}
	return p, claim
}

func TestOnlyASteepRushIsRefusedAtAShortQueue(t *testing.T) {
	for times, refused := range map[float64]bool{1.5: false, 2: true} {
		p, claim := rushedAt(times)
		require.True(t, p.limited)
		budget := p.play(p.Step, claim, claim).Budget
		assert.Equal(t, refused, budget < claim.Demand, times)
		assert.Equal(t, refused, budget < claim.Served, "the queue is being cut at %v", times)
	}
}

func TestALoadAQuarterOverTheKnownCapacityIsNoRush(t *testing.T) {
	p, _ := rushedAt(1.25)
	assert.False(t, p.limited)
}

func TestAnOverloadThatLastsSpendsTheSlack(t *testing.T) {
	p, claim := rushedAt(1.5)
	claim.Backlog = 500 * ms // It is a queue for certain.
	assert.Less(t, p.play(4*time.Second, claim, claim).Budget, claim.Served)
}

// A full link drops packets only now and then, since each cut empties its queue.
func TestALinkThatHasJustOverflowedLeavesNoSlack(t *testing.T) {
	p, claim := rushedAt(1.5)
	p.Overflowing = true
	p.play(p.Step, claim, claim)
	p.Overflowing = false
	assert.Less(t, p.play(2*p.Step, claim, claim).Budget, claim.Served)
}

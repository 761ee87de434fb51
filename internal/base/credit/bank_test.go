package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
)

// The package admit plays banks in a model of a whole cluster. These tests have what that model lacks.

type played struct {
	*Bank
	now time.Duration
}

// claimOf is that of a user who admits what arrives.
func claimOf(demand, arrived, served float64, wait time.Duration) Claim {
	return Claim{Demand: demand, Admitted: arrived, Arrived: arrived, MeanArrived: arrived, Served: served, Open: served * wait.Seconds(), Wait: wait, Lag: 100 * ms}
}

func behind(c Claim, backlog time.Duration) Claim {
	c.Backlog = backlog
	return c
}

// play has users repeat their claims for a time, and returns the last one's grant.
func (p *played) play(span time.Duration, claims ...Claim) (g Grant) {
	for end := p.now + span; p.now < end; p.now += p.Step {
		for user, claim := range claims {
			g = p.Claim(p.now, uint64(user), claim)
		}
	}
	return g
}

// carrying returns a bank that has served two users at that rate each.
func carrying(rate float64) *played {
	p, steady := &played{Bank: NewBank(Ledger)}, claimOf(rate, rate, rate, 2*ms)
	p.play(5*time.Second, steady, steady)
	return p
}

var afterAStall = claimOf(2500, 0, 200, 3*time.Second)

func TestTheEndOfAStallLetsNoRushIn(t *testing.T) {
	p := carrying(50)
	p.now += 5 * time.Second
	stale := claimOf(50, 50, 50, 2*ms) // It has waited in a buffer.
	budget := p.play(2*p.Step, stale, afterAStall).Budget
	assert.Positive(t, budget)
	assert.LessOrEqual(t, budget, 1.5*LeastBudget)
}

func TestAUserThatStartsInARushIsLimitedBeforeItsFirstAsk(t *testing.T) {
	p := carrying(50)
	p.play(time.Second, afterAStall, afterAStall)
	assert.InDelta(t, 200, p.Claim(p.now, 7, Claim{}).Budget, 199)
}

func TestANewLeaderGoesOnFromTheLastGrant(t *testing.T) {
	last := carrying(50).play(time.Second, afterAStall, afterAStall)
	next := NewBank(Ledger).Claim(0, 0, claimOf(2500, 200, 200, 30*ms).After(last))
	assert.InEpsilon(t, 400, next.Budget, 0.1)
	assert.Equal(t, 2*ms, next.Floor)
	assert.Equal(t, Stall, next.Rule)
}

// Saves are given up after a time, so the wait of a long backlog does not fall however much is refused.
func TestABacklogIsLimitedAtOnceAndNeverTakenForDelay(t *testing.T) {
	p := &played{Bank: NewBank(Ledger)}
	p.play(time.Second, claimOf(300, 300, 300, 2*ms))
	for range 600 {
		g := p.play(p.Step, behind(claimOf(300, 300, 300, 5*time.Second), 4*time.Second))
		require.Positive(t, g.Budget)
		require.LessOrEqual(t, g.Budget, float64(LeastBudget))
		require.Equal(t, 2*ms, g.Floor)
	}
}

func TestTheTroughBetweenTwoWavesOfABacklogIsNoFloor(t *testing.T) {
	p := &played{Bank: NewBank(Ledger)}
	p.play(time.Second, claimOf(300, 300, 300, 2*ms))
	p.play(100*ms, behind(claimOf(300, 300, 300, 5*time.Second), 4*time.Second))
	p.play(100*ms, claimOf(300, 300, 300, 400*ms))
	p.play(6*time.Second, behind(claimOf(300, 300, 300, 3*time.Second), 2*time.Second))
	g := p.play(100*ms, claimOf(300, 300, 300, 1700*ms))
	assert.Positive(t, g.Budget)
	assert.Equal(t, 2*ms, g.Floor)
}

func TestOneUsersBadRouteLimitsNobodyElse(t *testing.T) {
	g := carrying(1000).play(10*time.Second, behind(claimOf(1000, 1000, 100, 5*time.Second), 4*time.Second), claimOf(1000, 1000, 1000, 2*ms))
	assert.Zero(t, g.Budget)
}

func TestOnlyAQueueThatIsNotGoingAwayIsAnOverload(t *testing.T) {
	for served, limited := range map[float64]bool{1000: true, 1300: false} {
		claim := claimOf(1000, 1000, served, time.Second)
		assert.Equal(t, limited, carrying(1000).play(3*time.Second, claim, claim).Budget > 0, served)
	}
}

func TestABurstThatPassesByItselfLowersNoCapacity(t *testing.T) {
	p := carrying(1000)
	for _, wait := range []time.Duration{30 * ms, 60 * ms, 90 * ms, 120 * ms, 120 * ms} {
		p.play(p.Step, claimOf(2000, 2000, 500, wait), claimOf(2000, 2000, 500, wait))
	}
	require.True(t, p.limited)
	calm := claimOf(500, 500, 500, 2*ms)
	g := p.play(2*p.Step, calm, calm)
	assert.Greater(t, g.Capacity, 1950.0)
	assert.Zero(t, g.Budget)
}

func TestABudgetStaysNearWhatHasBeenServed(t *testing.T) {
	p := carrying(50)
	p.play(time.Second, afterAStall, afterAStall)
	assert.InDelta(t, 400, p.play(5*time.Minute, claimOf(5000, 300, 300, 2*ms)).Budget, 100)
}

func TestABudgetIsDividedMaxMinFairly(t *testing.T) {
	assert.Equal(t, 450.0, Level(1000, []float64{5000, 100, 600}))
	assert.Equal(t, 900.0, Level(1000, []float64{100, 200}), "the largest may grow into what is left")
	assert.Equal(t, 1000.0, Level(1000, nil))
}

func TestAGrantCrossesTheWire(t *testing.T) {
	sent, got := Grant{Budget: 0.5, Prompt: 1.5, Assured: 2, Capacity: 3, Dummies: 4, Wait: 5, Floor: 6, Overflowing: true, Rule: Fall, ceiling: 7, debt: 8}, Grant{}
	r := codec.NewReader(Append(nil, &sent))
	Read(&r, &got)
	require.NoError(t, r.Close())
	assert.Equal(t, sent, got)
}

func FuzzAnyClaimGetsAFiniteGrant(f *testing.F) {
	f.Add(Append(nil, new(afterAStall.After(Grant{Budget: 1, Prompt: 1, Capacity: mostRate}))))
	f.Fuzz(func(t *testing.T, b []byte) {
		var claim Claim
		r := codec.NewReader(b)
		if Read(&r, &claim); r.Close() == nil {
			g := (&played{Bank: NewBank(Ledger)}).play(3*time.Second, claim)
			require.True(t, g.Budget >= 0 && g.Budget < 1e30, g)
		}
	})
}

func TestALoadThatHasLeftASilentUserIsNoRush(t *testing.T) {
	p := carrying(1000)
	for wait := 100 * ms; wait < 400*ms; wait += 50 * ms {
		require.Zero(t, p.play(p.Step, claimOf(2000, 3000, 1000, wait)).Budget, wait)
	}
}

// A leader of an earlier version reads only a claim with no Trip.
func TestAClaimCrossesTheWireWithOrWithoutItsTrip(t *testing.T) {
	short := Append(nil, &afterAStall)
	for _, trip := range []time.Duration{0, 30 * ms} {
		sent, got := afterAStall, Claim{}
		sent.Trip = trip
		wire := Append(nil, &sent)
		r := codec.NewReader(wire)
		Read(&r, &got)
		require.NoError(t, r.Close())
		assert.Equal(t, sent, got)
		assert.Equal(t, trip > 0, len(wire) > len(short))
	}
}

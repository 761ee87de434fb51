package admit

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/beat"
)

type lastBeat struct{ status beat.Status }

func (b *lastBeat) Status() (beat.Status, bool) { return b.status, true }

// Provers call a spare when another verifier pauses, and no coordinator takes room for that. Once the paused one counts as
// down, those calls end and every challenge names the spare.
func TestAFullSpareThatBecomesNeededIsSoonUsedInFull(t *testing.T) {
	const (
		coordinators, capacity, demand = 3, 7500.0, 9000.0
		neededAt, lastCallAsSpare      = time.Second, time.Second + 100*ms
	)
	verifier := new(lastBeat)
	s := &stated{verifier: verifier}
	span, budget := beat.Interval, 0.0
	for now := span; now < 4*time.Second; now += span {
		asked := demand / coordinators
		if now < neededAt {
			asked = 0
		}
		admitted := asked
		if budget > 0 {
			admitted = min(asked, budget)
		}
		calls := coordinators * admitted
		if now <= lastCallAsSpare {
			calls += demand
		}
		served := min(calls, capacity)
		verifier.status.Clock = now
		verifier.status.Busy = served / capacity
		verifier.status.Exchanges += uint64(served * span.Seconds())
		verifier.status.Refused += uint64((calls - served) * span.Seconds())
		grant, _ := s.grant(now, use{span: span, demand: asked, taken: int(admitted * span.Seconds())})
		budget = grant.Budget

		if now >= lastCallAsSpare+5*span {
			require.Greater(t, calls, 0.7*capacity, "at %v", now)
			require.LessOrEqual(t, calls, capacity, "at %v", now)
		}
	}
}

// playNearlyFull offers a verifier 87% of its capacity. During the trouble, spares' calls add that share to the load, and it
// serves at most that share of its capacity. It returns the asks that were refused, and when the last was.
func playNearlyFull(trouble span, added, left float64) (refused float64, last time.Duration) {
	const capacity, demand = 20_700.0, 18_000.0
	verifier := new(lastBeat)
	s := &stated{verifier: verifier}
	span, budget := beat.Interval, 0.0
	for now := span; now < 10*time.Second; now += span {
		admitted := min(demand, cmp.Or(budget, demand))
		if admitted < demand {
			refused, last = refused+(demand-admitted)*span.Seconds(), now
		}
		calls, served := admitted, admitted
		verifier.status.Busy = served/capacity + []float64{-0.04, 0.12, -0.04, -0.04}[now/span%4]
		verifier.status.Busy = max(verifier.status.Busy, min(0.7, 2*served/capacity)) // With time to spare it checks answers itself.
		if trouble.has(now) {
			calls += added * demand
			served, verifier.status.Busy = min(calls, left*capacity), min(1, calls/(left*capacity))
		}
		verifier.status.Clock = now
		verifier.status.Exchanges += uint64(served * span.Seconds())
		verifier.status.Refused += uint64((calls - served) * span.Seconds())
		grant, _ := s.grant(now, use{span: span, demand: demand, taken: int(admitted * span.Seconds())})
		budget = grant.Budget
	}
	return refused, last
}

func TestALoadThatJustFitsAVerifierIsSoonServedInFullAfterAHiccup(t *testing.T) {
	refused, last := playNearlyFull(span{3 * time.Second, 500 * ms}, 0, 0.78)
	require.Positive(t, refused)
	require.Less(t, last, 3400*ms+time.Second)
}

func TestAShortHiccupOfANearlyFullVerifierCostsNoAsk(t *testing.T) {
	refused, _ := playNearlyFull(span{3 * time.Second, 200 * ms}, 0, 0.78)
	require.Zero(t, refused)
}

func TestABurstOfCallsToASpareIsSoonForgotten(t *testing.T) {
	refused, last := playNearlyFull(span{3 * time.Second, 500 * ms}, 1, 1)
	require.Positive(t, refused)
	require.Less(t, last, 3500*ms+700*ms)
}

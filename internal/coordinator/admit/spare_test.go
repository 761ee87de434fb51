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

// The verifier is 87% busy at the mean, and turns provers away only in one hiccup.
func TestALoadThatJustFitsAVerifierIsSoonServedInFullAfterAHiccup(t *testing.T) {
	const capacity, demand, hiccupAt = 20_700.0, 18_000.0, time.Second
	verifier := new(lastBeat)
	s := &stated{verifier: verifier}
	span, budget, limited := beat.Interval, 0.0, false
	for now := span; now < 10*time.Second; now += span {
		admitted := min(demand, cmp.Or(budget, demand))
		served, noise := admitted, []float64{-0.04, 0.12, -0.04, -0.04}[now/span%4]
		if now == hiccupAt {
			served, noise = 0.9*admitted, 0.2
		}
		verifier.status.Clock, verifier.status.Busy = now, served/capacity+noise
		verifier.status.Exchanges += uint64(served * span.Seconds())
		verifier.status.Refused += uint64((admitted - served) * span.Seconds())
		grant, _ := s.grant(now, use{span: span, demand: demand, taken: int(admitted * span.Seconds())})
		budget, limited = grant.Budget, limited || grant.Budget > 0
		if now >= hiccupAt+time.Second {
			require.Equal(t, demand, admitted, "at %v", now)
		}
	}
	require.True(t, limited)
}

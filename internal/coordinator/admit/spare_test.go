package admit

import (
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

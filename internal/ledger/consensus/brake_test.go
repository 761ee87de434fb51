package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheBrakeKeepsOnlyAFollowerThatNearlyKeepsUp(t *testing.T) {
	const steps, size = 800, 1 << 10
	for pace, served := range map[float64]float64{0.9: 0.9, 0.5: 1, 0: 1} {
		s, m := chained(t)
		s.load(m[0], slowTicks, size)
		s.starve(m[4], pace)
		from := m[0].node.last.Index
		for range steps {
			if m[0].node.Brakes() {
				s.step()
			} else {
				s.load(m[0], 1, size)
			}
		}
		require.InDelta(t, served, float64(m[0].node.last.Index-from)/steps, 0.04, pace)
		require.Equal(t, served < 1, m[0].node.last.Index-m[4].node.last.Index <= brakeTicks+1, pace)
	}
}

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The coordinators reach the forced replicas up to each step of the force in turn, but never a leader.
func TestAForceThatNobodyServedAndAProofNeverBothTakeEffect(t *testing.T) {
	t.Parallel()
	var forces, proofs int
	for reached := -1; reached < 40; reached++ {
		s := newService(t, 1, 3, Config{Promising: func() bool { return true }})
		absent := s.leader()
		names := s.followers(absent)
		forced := s.machine(names)
		s.moveAll(func(*machine) bool { return false })
		s.play(10)
		old, noted, view := forced.disk.clone(), forced.progress, forced.view
		s.cutOff(names[1:])
		s.crash(forced)
		s.start(forced)
		s.play(100)
		if reached >= 0 {
			s.coordinators[0].reaches = func(m *machine) bool { return !m.node.Status().Leader }
			s.play(30)
		}
		require.NoError(t, s.forceAt(forced, s.clock()))
		s.play(reached)
		s.moveAll(func(*machine) bool { return false })
		s.play(100)
		replaced := absent.view.History.Replaces(view.History)

		s.crash(absent)
		s.crash(forced)
		forced.disk, forced.progress, forced.view = old, noted, view
		s.packets, s.blocked = nil, nil
		s.start(forced)
		s.moveAll(nil)
		served := s.returns(300)
		require.False(t, replaced && served, "the replaced history returns verdicts, after %d steps", reached)
		if replaced {
			forces++
		}
		if served {
			proofs++
		}
	}
	require.Positive(t, forces)
	require.Positive(t, proofs)
}

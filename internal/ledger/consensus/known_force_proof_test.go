//go:build known

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAForceThatNobodyServedDoesNotStopAProof(t *testing.T) {
	s := newService(t, 1, 3, Config{})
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
	require.NoError(t, s.forceAt(forced, s.clock()))
	s.play(100)
	require.True(t, absent.view.History.Replaces(view.History))

	s.crash(absent)
	s.crash(forced)
	forced.disk, forced.progress, forced.view = old, noted, view
	s.packets, s.blocked = nil, nil
	s.start(forced)
	s.moveAll(nil)
	served := s.returns(300)
	knowntest.Fails(t, "unserved-force-beside-a-proof", func(t require.TestingT) { require.False(t, served, "the replaced history returns verdicts") })
}

//go:build known

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownARestartDuringTheFoundingKeepsTheFirstNumbers(t *testing.T) {
	s := newSim(1, 3, 0, Config{})
	b, c := s.machine("b"), s.machine("c")
	s.blocked = func(_, to string, m Message) bool { return to == c.name && m.kind == kindAnswer }
	require.True(t, s.until(200, func() bool { return s.leader() != nil }))
	leader := s.leader()
	s.propose(leader)
	require.True(t, s.until(20, func() bool { return leader.node.commandTerm == leader.term() }))
	s.crash(b)
	s.start(b)
	s.run(100)
	s.packets, s.blocked = nil, nil
	s.run(100)
	require.NotNil(t, s.leader())
	knowntest.Fails(t, "first-number-jumps", func(t require.TestingT) { require.False(t, s.leader().node.MayHaveLost()) })
}

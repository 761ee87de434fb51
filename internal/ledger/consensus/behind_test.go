package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLeaderNamesAFollowerThatItCannotCommitWith(t *testing.T) {
	for name, harm := range map[string]func(*sim, *machine){
		"cut off":   (*sim).cutOff,
		"unheard":   func(s *sim, m *machine) { s.blocked = func(from, _ string, _ Message) bool { return from == m.name } },
		"deaf":      func(s *sim, m *machine) { s.blocked = func(_, to string, _ Message) bool { return to == m.name } },
		"hung disk": func(s *sim, m *machine) { m.slowness = 1 << 30; s.propose(s.leader()) },
	} {
		s, m := serving(t, 3, Config{})
		for range 3 * behindTicks {
			s.propose(m[0])
			s.run(1)
			require.Empty(t, m[0].node.Behind(), name)
		}
		harm(s, m[2])
		s.run(2 * behindTicks)
		require.Equal(t, []string{m[2].name}, m[0].node.Behind(), name)
		require.Empty(t, m[1].node.Behind(), name)

		s.blocked, m[2].slowness = nil, 0
		s.run(behindTicks)
		require.Empty(t, m[0].node.Behind(), name)
	}
}

// A disk that hangs does not keep its replica from answering heartbeats, so Raft sees a majority.
func TestALeaderThatCannotCommitMakesWayForAMajorityThatCan(t *testing.T) {
	for _, c := range []struct{ replicas, hung int }{{3, 0}, {5, 0}, {5, 1}} {
		s, m := serving(t, c.replicas, suspending)
		unreached := m[c.replicas/2+1:]
		s.hears = func(from, to *machine) bool { return from != m[0] || !slices.Contains(unreached, to) }
		m[c.hung].slowness = 1 << 30
		require.True(t, s.commits(suspendedWithin), "%v: %s", c, s)
		require.NoError(t, s.violation)
	}
}

func TestALeaderThatCannotCommitServesReadsIfNobodyElseCould(t *testing.T) {
	s, m := serving(t, 5, suspending)
	for _, hung := range m[2:] {
		hung.slowness = 1 << 30
	}
	require.False(t, s.commits(resumesWithin))
	require.Same(t, m[0], s.leader())
}

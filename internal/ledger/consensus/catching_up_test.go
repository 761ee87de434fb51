package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// addLarge proposes an entry of 16 KB at each step.
func (s *sim) addLarge(leader *machine, steps int) {
	for range steps {
		s.on(leader, func(n *Node) {
			_, _ = n.Propose(entry.Command{Kind: entry.KindSave, Payload: make([]byte, 16<<10)}.Append(nil))
		})
		s.step()
	}
}

// catchesUpWithin is ample for 8 MB, unless they are sent at the least pace.
const catchesUpWithin = 2 * slowTicks

// A replica whose disk hangs still answers, and has all that is committed. So it keeps its place before one that is behind.
func TestCatchingUpDoesNotYieldToSavesThatWaitForIt(t *testing.T) {
	for _, hung := range []int{0, 2} {
		s, m := serving(t, 3, suspending)
		s.crash(m[1])
		s.addLarge(m[0], 500)
		s.start(m[1])
		s.addLarge(m[0], 5)
		m[hung].slowness = 1 << 30
		s.run(5)
		require.True(t, s.commits(catchesUpWithin), "%s", s)
		require.NoError(t, s.violation)
	}
}

// It needs one more follower than other leaders do, and its own entry is late for as long as it leads.
func TestCatchingUpDoesNotYieldToASuspendedLeadersEntry(t *testing.T) {
	s, m := serving(t, 3, suspending)
	emptied, suspended := m[0], m[2]
	s.addLarge(emptied, 500)
	s.isolate(m[1])
	s.addLarge(emptied, 2)
	s.change(t, emptied, emptied.node.membership.Suspend([]string{suspended.name}))
	s.run(2)
	s.forget(emptied, &disk{})
	s.packets, s.hears = nil, nil
	s.blocked = func(_, to string, sent Message) bool { return to == emptied.name && hasEntries(sent) }
	require.True(t, s.until(200, func() bool { return s.leader() == suspended }), "%s", s)
	s.run(openingTicks) // A real link does not carry a whole log in that time.
	s.packets, s.blocked = nil, nil
	require.True(t, s.commits(catchesUpWithin), "%s", s)
	require.NoError(t, s.violation)
}

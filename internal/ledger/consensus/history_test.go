package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// Two forces that know nothing of each other, of which the first was made on a clock a day ahead.
func TestReturnerFromAForceOnAFastClockStopsNobody(t *testing.T) {
	for _, committed := range []bool{false, true} {
		s, m := serving(t, 3, Config{})
		early, middle, late := m[0], m[1], m[2]
		old, view := middle.disk.clone(), middle.view
		s.crash(late)
		s.forget(early, early.disk)
		s.run(50)
		s.on(early, func(n *Node) { require.NoError(t, n.Force(s.clock().Add(24*time.Hour))) })
		require.True(t, s.until(200, func() bool { return end(early.disk.entries).History().Floor() > 0 }))
		if committed {
			require.True(t, s.serves(200))
		}
		s.crash(early)

		s.packets, s.operated, s.excused, middle.view = nil, true, true, view
		s.begin(0, old.entries)
		s.forget(middle, old)
		s.start(late)
		early.disk, old = &disk{}, early.disk // out of the simulation's sight
		s.run(50)
		s.force(middle)
		s.force(late)
		require.True(t, s.serves(200))
		history := entry.HistoryOf(s.leader().term())

		early.disk = old
		s.start(early)
		s.run(100)
		require.True(t, early.node.Status().Excluded())
		s.crash(early)
		require.True(t, s.serves(200))
		require.Equal(t, history, entry.HistoryOf(s.leader().term()))
		require.NoError(t, s.violation)
	}
}

// Replicas with empty disks pass a restored ledger's term on, and one of them is a member of the old ledger.
func TestEmptyReplicasCarryNoHistoryToAnotherCluster(t *testing.T) {
	s, m := serving(t, 3, Config{})
	history := entry.HistoryOf(m[0].term())
	restored := State{Cluster: 7, Term: history.Next(s.clock(), s.rand).FirstTerm()}
	s.crash(m[0])
	s.start(m[0])
	s.forget(m[1], &disk{state: restored})
	s.excused = true
	s.run(200)
	for _, other := range []*machine{m[0], m[2]} {
		require.Equal(t, history, entry.HistoryOf(other.term()))
	}
}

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
		require.NoError(t, s.forceAt(early, s.clock().Add(24*time.Hour)))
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
		old.commit = max(old.commit, early.noted.Index) // What it applied after its start would be taken for the ledger.
		s.start(early)
		s.run(100)
		require.Equal(t, Conflicting, early.node.Status().Stop, "it cannot know that its own force was not the last to commit")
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
	require.Equal(t, restored.Cluster, m[1].node.state.Cluster, "it must not join the ledger that the restore replaced")
}

// A start applies only as far as its log shows commits, which damage can put before the last force.
func TestALateMessageOfAReplacedLeaderStopsNobody(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.operated, s.excused = true, true
	before := end(m[0].disk.entries)
	lost := entry.HistoryOf(before.Term).Next(s.clock(), s.rand)
	s.now++
	s.crash(m[0])
	s.forget(m[1], m[1].disk)
	s.run(50)
	s.force(m[1])
	require.True(t, s.serves(200))
	s.crash(m[2])
	m[2].disk.commit = before.Index - 1
	s.start(m[2])

	n := m[2].node
	n.Receive(m[0].name, Message{
		kind: kindAsk, cluster: n.state.Cluster, run: 1, generations: n.generations, view: entry.View{History: lost, Membership: n.membership},
		standing: standing{leader: true, term: lost.FirstTerm(), final: fingerprint{Position: entry.Position{Term: lost.FirstTerm(), Index: before.Index + 1}}},
	})
	require.Equal(t, []string{m[0].name}, n.conflicting())
	require.NotEqual(t, Diverged, n.Status().Stop)
}

// If the founder then lost its disk it would found again, and replicas in a force's term would never join it.
func TestALedgerThatIsOnlyFoundedIsNotForced(t *testing.T) {
	s := newSim(1, 3, 0, Config{})
	s.blocked = func(_, _ string, m Message) bool { return len(m.raft.GetEntries()) > 0 }
	a := s.machine("a")
	require.True(t, s.until(200, func() bool { return len(a.disk.entries) > 1 }))
	s.crash(s.machine("c"))
	s.forget(a, a.disk)
	s.run(50)
	require.ErrorContains(t, s.forceAt(a, s.clock()), "start the others")
}

func TestAMarkConfirmsOnlyTheVeryEntry(t *testing.T) {
	s, m := stranded(t)
	n, mark := m[0].node, s.mark
	known := n.commit
	for _, other := range []entry.Mark{
		{Position: mark.Position, TimeMs: mark.TimeMs + 1},
		{Position: entry.Position{Term: mark.Term + 1, Index: mark.Index}, TimeMs: mark.TimeMs},
		{Position: entry.Position{Term: mark.Term, Index: mark.Index + 1}, TimeMs: mark.TimeMs},
	} {
		n.HearMark(other)
		require.Equal(t, known, n.commit)
	}
	n.HearMark(mark)
	require.Equal(t, mark.Index, n.commit)
}

// stranded returns two waiting replicas whose logs end in a committed entry that neither knows to be so.
// One has seen a later term, so their logs do not prove it either.
func stranded(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := serving(t, 3, unattested)
	s.propose(m[0])
	s.run(5)
	for _, each := range m {
		s.crash(each)
	}
	m[2].disk.state.Term++
	s.start(m[1])
	s.start(m[2])
	s.run(50)
	require.Less(t, m[1].node.commit, s.mark.Index)
	return s, m[1:]
}

func TestAMarkThatComesAfterTheVoteShutsNobodyOut(t *testing.T) {
	s, m := stranded(t)
	s.blocked = func(_, _ string, m Message) bool { return len(m.raft.GetEntries()) > 0 }
	s.force(m[0])
	s.force(m[1])
	require.True(t, s.until(200, func() bool { return s.counts["ends of logs set aside"] > 0 }))
	s.tellMark(m[0])
	s.tellMark(m[1])
	s.blocked = nil
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

func TestACrashJustAfterAForceForgetsNoMark(t *testing.T) {
	for i := range 6 { // Either replica crashes, in some runs between its term and its note.
		s, m := stranded(t)
		mark, told := s.mark, m[i%2]
		s.tellMark(told)
		s.run(1 + i)
		s.force(told)
		for told.disk.state.Term != told.node.state.Term {
			if len(told.writes) == 1 && i >= 2 {
				noted := told.progress.Before(told.writes)
				s.write(told, told.writes[0])
				told.writes, told.progress = nil, noted
			} else {
				s.work(told)
			}
		}
		s.crash(told)
		s.crash(m[1-i%2])
		s.start(m[0])
		s.start(m[1])
		s.run(50)
		s.force(m[0])
		s.force(m[1])
		require.True(t, s.serves(400))
		require.NoError(t, s.violation)
		require.Equal(t, mark.Term, s.committed[mark.Index-1].GetTerm())
	}
}

func TestAForceKeepsWhatASlowVoterHasYetToApply(t *testing.T) {
	for slow := range 2 {
		s, m := stranded(t)
		mark := s.mark
		s.tellMark(m[slow])
		held := m[slow].applies
		m[slow].applies = nil
		s.force(m[0])
		s.force(m[1])
		s.run(100)
		m[slow].applies = append(held, m[slow].applies...)
		require.True(t, s.serves(400))
		require.Equal(t, mark.Term, s.committed[mark.Index-1].GetTerm())
	}
}

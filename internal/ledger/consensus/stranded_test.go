package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestRandomFaultsWithLateNotesOfCommits(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		size := [][2]int{{3, 0}, {5, 0}, {3, 2}}[seed%3]
		require.NoError(t, simulate(seed, size[0], size[1], Config{}, func(s *sim) { s.lateNotes = true }).violation, "seed %d", seed)
	}
}

// holdBackNote has every replica write a verdict, while the leader's note of its commit waits. It returns the verdict's place.
func (s *sim) holdBackNote(leader *machine) (at entry.Position) {
	s.lateNotes, s.notesHang = true, true
	s.on(leader, func(n *Node) { at, _ = n.Propose(entry.Command{Kind: entry.KindSave, Payload: []byte{1}}.Append(nil)) })
	s.run(stuckTicks / 2)
	s.notesHang = false
	return at
}

func TestNobodyAppliesAVerdictBeforeItsLeaderHasNotedTheCommit(t *testing.T) {
	t.Parallel()
	s, m := serving(t, 3, Config{})
	at := s.holdBackNote(m[0])
	require.Equal(t, at.Index, m[0].node.commit)
	require.Less(t, end(s.committed).Index, at.Index)
	require.True(t, s.until(100, func() bool { return m[1].node.applied >= at.Index }))
}

func TestALeaderWhoseNoteIsPutBackKeepsWhatAnotherVoterHas(t *testing.T) {
	t.Parallel()
	s, m := serving(t, 3, Config{})
	s.cutOff(m[2])
	at := s.holdBackNote(m[0])
	old := m[0].disk.clone()
	require.True(t, s.until(100, func() bool { return end(s.committed) == at }))
	for _, each := range m {
		s.crash(each)
	}
	m[0].disk, s.packets = old, nil
	// The voter that has the verdict takes no part in the election.
	s.blocked = func(from, _ string, message Message) bool { return from == m[1].name && message.kind == kindRaft }
	s.revive()
	require.True(t, s.until(400, func() bool { return s.leader() == m[0] }))
	require.True(t, m[0].node.holds(at))
}

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// Three of five note a commit. One of them is lost, one returns on an old disk, and the third answers but is too slow to apply it.
func TestAForceKeepsACommitThatOnlyAStalledReplicaHasNoted(t *testing.T) {
	s, m := serving(t, 5, Config{Enrolled: func() ([]string, error) { return []string{"c1"}, nil }})
	s.keepDisks = true
	lost, old, stalled := m[0], m[1], m[2]
	was := machine{disk: old.disk.clone(), progress: old.progress, view: old.view, noted: old.noted}

	stalled.stuck = true
	s.on(lost, func(n *Node) {
		_, err := n.Propose(entry.Command{Kind: entry.KindSave, TimeMs: s.clock().UnixMilli(), Payload: []byte("verdict")}.Append(nil))
		require.NoError(t, err)
	})
	saved := lost.node.last
	s.blocked = func(_, to string, _ Message) bool { // A fourth gets the entry and no word of its commit, and the fifth neither.
		return to == m[3].name && m[3].node.last == saved || to == m[4].name
	}
	require.True(t, s.until(20, func() bool { return lost.node.Attested() >= saved.Index }))
	returned := lost.disk.entries[saved.Index-1]
	require.Equal(t, saved, m[3].node.last)
	require.Less(t, m[3].node.Confirmed(), saved.Index)

	for _, each := range m {
		s.crash(each)
	}
	old.disk, old.progress, old.view, old.noted, old.forgetful = was.disk, was.progress, was.view, was.noted, true
	s.packets, s.blocked = nil, func(from, _ string, sent Message) bool { // Another wins the election.
		return from == stalled.name && sent.kind == kindRaft
	}
	(&lostZoneSim{sim: s}).forceAll(m[1:])
	require.NoError(t, s.violation)
	require.True(t, same(returned, s.leader().disk.entries[saved.Index-1]), "the returned verdict was set aside")
}

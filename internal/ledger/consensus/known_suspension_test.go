//go:build known

package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/knowntest"
)

func changesMembers(sent Message) bool {
	return slices.ContainsFunc(sent.raft.GetEntries(), func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange })
}

func TestKnownARestartDuringOneReinstatementWaitsForTheOtherSuspendedVoter(t *testing.T) {
	s, m := withSuspended(t, 5, 2)
	s.kill(m[4])
	s.isolate()
	s.blocked = func(_, to string, sent Message) bool { return to == m[1].name && changesMembers(sent) }
	require.True(t, s.until(50, func() bool { return len(m[0].node.pending) > 0 }))
	s.kill(m[1])
	s.run(3 * quorumTicks)
	s.blocked = nil
	s.start(m[1])
	resumed := s.commits(2 * suspendedWithin)
	knowntest.Fails(t, "restart-during-a-reinstatement", func(t require.TestingT) { require.True(t, resumed) })
}

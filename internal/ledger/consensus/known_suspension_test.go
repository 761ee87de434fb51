//go:build known

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAReplicaThatAForceGaveUpResumesTheOldHistoryBesideAnOldDisk(t *testing.T) {
	s, m := withSuspended(t, 3, 1)
	old, view, noted := m[0].disk.clone(), m[0].view, m[0].progress
	s.kill(m[1])
	s.isolate()
	s.run(suspendedWithin)
	s.force(m[0])
	require.True(t, s.commits(resumesWithin))
	s.crash(m[2])
	s.crash(m[0])
	m[0].disk, m[0].view, m[0].progress = old, view, noted
	s.packets, s.excused = nil, true
	s.start(m[0])
	s.start(m[1])
	s.run(resumesWithin)
	knowntest.Fails(t, "given-up-replica-beside-an-old-disk", func(t require.TestingT) { require.True(t, s.leader() == nil) })
}

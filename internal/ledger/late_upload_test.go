package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

// landsWithin is no multiple of the minute between the backup's ordinary sweeps, which would hide a missing last listing.
const landsWithin = 30 * time.Second

// prompt is an archive that carries out a request within that time or never.
type prompt struct{ pack.Archive }

func (prompt) LandsWithin() time.Duration { return landsWithin }

func startShippingPromptly(t *testing.T, replicas int) shipper {
	t.Helper()
	s := startShipping(t, replicas)
	for _, n := range s.Nodes {
		n.Stop()
		n.Archive = prompt{s.archive}
		n.Start()
		s.AwaitReady()
	}
	return s
}

// saysPurged reports whether the leader knows of no upload that could undo its last removal.
func (s shipper) saysPurged() bool {
	status, err := s.Client().Status(patient(s.t))
	require.NoError(s.t, err)
	return slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Leads && m.Purged > 0 && m.UnlistedFrom > m.Purged })
}

func TestAnErasureIsPurgedOnlyOnceNoLateUploadCanUndoIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 1)
		s.takeArchive(s.member())
		time.Sleep(time.Minute)
		before := maps.Collect(s.archive.Objects.Range)
		s.save(forgotten)
		time.Sleep(mostLost)
		late := maps.Collect(s.archive.Objects.Range)
		maps.DeleteFunc(late, func(name, _ any) bool { return before[name] != nil || !strings.HasPrefix(name.(string), "backup-") })
		require.NotEmpty(t, late)
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)

		time.Sleep(landsWithin - 5*time.Second)
		require.False(t, s.saysPurged())
		for name, content := range late {
			s.archive.Objects.Store(name, content)
		}
		for deadline := time.Now().Add(15 * time.Second); !s.saysPurged(); time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the last listing did not come")
		}
		left, err := s.archive.ListVersions(t.Context(), "backup-")
		require.NoError(t, err)
		for name := range late {
			require.NotContains(t, left, name)
		}

		s.restartWith(s.archive)
		time.Sleep(time.Minute)
		require.True(t, s.saysPurged(), "the wait is not repeated")
	})
}

func TestAPurgeWaitsForLateUploadsOnlyOnceEveryReplicaHasPurged(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 3)
		s.save(forgotten)
		deposed, _ := s.Roles()
		deposed.Freeze()
		remove(t, s.Client(), forgotten)
		time.Sleep(2 * landsWithin)
		deposed.Thaw()
		awaitPurge(t, s.Cluster)
		time.Sleep(landsWithin - 5*time.Second)
		require.False(t, s.saysPurged(), "it may have sent an upload as it woke")
		time.Sleep(15 * time.Second)
		require.True(t, s.saysPurged())
	})
}

func TestTheLastListingIsMadeAgainOnceALockHasEnded(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShippingPromptly(t, 1)
		s.takeArchive(s.member())
		s.save(forgotten)
		remove(t, s.Client(), "nobody") // It makes the replica pack its log.
		awaitPurge(t, s.Cluster)
		time.Sleep(2 * time.Minute)
		late := s.archivedVerdicts()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)

		time.Sleep(landsWithin - 5*time.Second)
		for name, purged := range s.archivedVerdicts() { // The late upload becomes an earlier version.
			require.NoError(t, pack.PutObject(t.Context(), s.archive, name.(string), late[name].([]byte)))
			require.NoError(t, pack.PutObject(t.Context(), s.archive, name.(string), purged.([]byte)))
		}
		s.archive.Locked.Store(true)
		time.Sleep(2 * time.Minute)
		require.False(t, s.saysPurged())
		require.Equal(t, []string{"north"}, s.member().PartlyListed.Except)

		s.archive.Locked.Store(false)
		time.Sleep(time.Minute)
		require.True(t, s.saysPurged())
		require.Empty(t, packtest.Stored{}.AddArchive(t, s.archive).Holding([]byte(forgotten)))
	})
}

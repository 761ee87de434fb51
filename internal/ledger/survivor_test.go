package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestTheArchiveConfirmsASurvivorsLastVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s, tape := startShipping(t, 3), vfs.NewMem()
		s.save("ann")
		time.Sleep(mostLost)
		leader, followers := s.Roles()
		followers[1].Kill()
		s.save("bob")
		putBack := copyMachines(followers[0]) // It has yet to write that the verdict is committed.
		time.Sleep(mostLost)
		s.Client().Close()
		leader.Kill()
		putBack()

		taken, err := backup.TakeSurvivors(t.Context(), s.NewClient(identity.Ledger), tape, "/backup", s.archive, quietly)
		require.NoError(t, err)
		require.Zero(t, taken.Unconfirmed)

		short, err := backup.ShortfallOf(t.Context(), tape, "/backup", nil, nil)
		require.NoError(t, err)
		require.True(t, short.UnreadArchive.Used, "a restore that is given no archive must name the ledger's")
	})
}

// A rolledBack ledger had all its machines put back, unnoticed, and went on. The old leader's newer disk has since returned, and only it runs.
type rolledBack struct {
	*ledgertest.Cluster
	survivor *ledgertest.Node
	lost     []*ledgertest.Node
	// coordinator has returned two verdicts since the rollback.
	coordinator *ledger.Client
}

// longer is enough verdicts to make the old leader's log the longest.
const longer = 12

func rollBackAndReturn(t *testing.T) rolledBack {
	t.Helper()
	cluster, coordinator := startEnrolled(t, vfs.NewMem())
	leader, followers := cluster.Roles()
	cluster.Client().Close()
	direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
	putBack := copyMachines(cluster.Nodes...)
	_, err := direct.Head(patient(t), "north")
	require.NoError(t, err)
	for range longer {
		save(t, direct, proposal(direct, "north", "dee"))
	}
	direct.Close()
	returnNewer := copyMachines(leader)
	putBack()
	time.Sleep(3 * time.Second)
	save(t, coordinator, proposal(coordinator, "north", "cy"))
	save(t, coordinator, proposal(coordinator, "north", "bob"))
	ledgertest.PowerCut(0, followers...)
	returnNewer()
	time.Sleep(3 * time.Second)
	return rolledBack{cluster, leader, followers, coordinator}
}

func takeSurvivors(t *testing.T, cluster *ledgertest.Cluster, tape vfs.FS) backup.Taken {
	t.Helper()
	taken, err := backup.TakeSurvivors(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	return taken
}

// restoreSurvivor backs up the replicas that answer, and restores that on one of them.
func restoreSurvivor(t *testing.T, cluster *ledgertest.Cluster, tape vfs.FS, on *ledgertest.Node) (backup.Taken, backup.Restored) {
	t.Helper()
	taken := takeSurvivors(t, cluster, tape)
	on.Wipe()
	restored, err := restore(t, tape, on)
	require.NoError(t, err)
	return taken, restored
}

// Release 0.7.0 wrote that field into the backup of a replica whose last entries the others may have given up.
func TestARestoreSetsAsideWhatTheLastReleasesBackupDoubts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		c, n := cluster.Client(), cluster.Nodes[0]
		save(t, c, proposal(c, "north", "ann"))
		sure := takeSurvivors(t, cluster, vfs.NewMem()).Entries
		save(t, c, proposal(c, "north", "bob"))
		tape := backUp(t, cluster)
		manifest, err := disklog.ReadFile(tape, "/backup/backup.json")
		require.NoError(t, err)
		require.NoError(t, disklog.WriteFile(tape, "/backup/backup.json", fmt.Appendf(nil, `{"doubted_after":%d,%s`, sure, manifest[1:])))
		n.Wipe()
		restored, err := restore(t, tape, n)
		require.NoError(t, err)
		require.EqualValues(t, 1, restored.Verdicts)
		require.Equal(t, 1, restored.SetAside)
	})
}

func TestABackupOfEntriesThatWereGivenUpDoesNotPassForAShorterSurvivors(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		m, tape := rollBackAndReturn(t), vfs.NewMem()
		givenUp := takeSurvivors(t, m.Cluster, tape)
		m.survivor.Kill()
		m.lost[1].Start()
		time.Sleep(3 * time.Second)
		_, err := backup.TakeSurvivors(t.Context(), m.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.ErrorContains(t, err, "empty folder")

		taken, restored := restoreSurvivor(t, m.Cluster, vfs.NewMem(), m.lost[1])
		require.Less(t, taken.Entries, givenUp.Entries)
		require.EqualValues(t, 3, restored.Verdicts)
	})
}

func TestABackupDoesNotPassOverASurvivorWithLaterEntries(t *testing.T) {
	for name, shutOut := range map[string]bool{"it has shut itself out": true, "it has not": false} {
		simtest.Run(t, name, func(t *testing.T) {
			m, tape := rollBackAndReturn(t), vfs.NewMem()
			stale, later := m.survivor, m.lost[1]
			stale.Part(later, true)
			later.Start()
			time.Sleep(time.Second) // Marks confirm its last verdict.
			m.coordinator.Close()
			if shutOut {
				ledgertest.PowerCut(100, later)
				stale.Part(later, false)
				later.Start()
				awaitProblem(m.Cluster, later, "have committed different entries")
				stale.Part(later, true)
			}
			stale.Kill() // It forgets any conflict.
			stale.Start()
			time.Sleep(time.Second)
			operator := m.NewClient(identity.Ledger)
			_, err := backup.TakeSurvivors(t.Context(), operator, tape, "/backup", nil, quietly)
			require.ErrorContains(t, err, "stop "+stale.Name+", and back up again")

			stale.Kill()
			if shutOut {
				_, err = backup.TakeSurvivors(t.Context(), operator, tape, "/backup", nil, quietly)
				require.ErrorIs(t, err, backup.ErrShutOut)
			}
			_, err = backup.TakeShutOut(t.Context(), operator, tape, "/backup", nil, quietly)
			require.NoError(t, err)
			later.Wipe()
			restored, err := restore(t, tape, later)
			require.NoError(t, err)
			require.EqualValues(t, 3, int(restored.Verdicts)+restored.SetAside)
		})
	}
}

func TestABackupLacksNothingOfAnArchiveWhoseLastVerdictIsFromBeforeAForce(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		s.save("ann")
		time.Sleep(mostLost / 2)
		earlier := backUp(t, s.Cluster)
		ledgertest.PowerCut(100, s.Nodes...)
		force(t, s.Cluster, s.Nodes[0], s.Nodes[1])
		s.takeArchive(awaitArchiveProblem(t, s.Cluster, "take-archive"))
		time.Sleep(mostLost / 2)
		hasMore := func(tape vfs.FS) bool {
			short, err := backup.ShortfallOf(t.Context(), tape, "/backup", s.archive, nil)
			require.NoError(t, err)
			return short.ArchiveHasMore
		}
		forced := backUp(t, s.Cluster)
		require.False(t, hasMore(forced))
		require.True(t, hasMore(earlier), "it is of the history that was replaced")
		operator := s.NewClient(identity.Ledger)
		status, err := operator.Status(patient(t))
		require.NoError(t, err)
		leader := status.Members[slices.IndexFunc(status.Members, func(m ledger.Member) bool { return m.Leads })]
		more, err := backup.ArchiveHasMore(patient(t), operator, leader, s.archive)
		require.NoError(t, err)
		require.False(t, more, "nor does the ledger")
		s.save("bob")
		time.Sleep(mostLost / 2)
		require.True(t, hasMore(forced))
	})
}

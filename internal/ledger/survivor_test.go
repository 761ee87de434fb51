package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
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

// A missedProof is a ledger whose followers went on by a proof, gave a challenge another verdict than their old leader had applied,
// and were then lost. Only that leader runs.
type missedProof struct {
	*ledgertest.Cluster
	survivor *ledgertest.Node
	lost     []*ledgertest.Node
	// coordinator keeps its marks on disk, and has returned that verdict.
	coordinator *ledger.Client
	disk        *vfs.MemFS
	returned    ledger.Saved
}

func missProof(t *testing.T) missedProof {
	t.Helper()
	return missProofWith(t, 0)
}

// missProofWith has the old leader apply that many more verdicts which are given up.
func missProofWith(t *testing.T, more int) missedProof {
	t.Helper()
	disk := vfs.NewCrashableMem()
	cluster, coordinator := startListed(t, version.Newest, disk)
	leader, followers := cluster.Roles()
	direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
	_, err := direct.Head(patient(t), "north")
	require.NoError(t, err)
	p, putBack := proposal(coordinator, "north", "bob"), copyMachines(followers[0])
	leader.Part(followers[1], true)
	followers[0].Part(followers[1], true)
	save(t, direct, p) // It stands for a reply that never arrived.
	for range more {
		save(t, direct, proposal(direct, "north", "dee"))
	}
	direct.Close()
	leader.Kill()
	putBack()
	followers[0].Part(followers[1], false)
	save(t, coordinator, proposal(coordinator, "north", "cy"))
	returned := save(t, coordinator, p)
	require.EqualValues(t, 3, returned.Seq)
	ledgertest.PowerCut(0, followers...)
	leader.Part(followers[1], false)
	leader.Start()
	witness := cluster.NewClient(identity.Coordinator) // makes the survivor apply again what it had applied
	witness.Require(direct.Mark())
	time.Sleep(3 * time.Second)
	return missedProof{cluster, leader, followers, coordinator, disk, returned}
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

func TestARestoreSetsAsideWhatAProofGaveUp(t *testing.T) {
	for name, restarts := range map[string]bool{"the coordinator runs on": false, "it has restarted": true} {
		simtest.Run(t, name, func(t *testing.T) {
			m := missProof(t)
			if restarts {
				m.coordinator.Close()
				keeping(t, m.Cluster, m.disk.CrashClone(vfs.CrashCloneCfg{}))
				time.Sleep(3 * time.Second)
			}
			taken, restored := restoreSurvivor(t, m.Cluster, vfs.NewMem(), m.survivor)
			require.EqualValues(t, 1, restored.Verdicts)
			require.Equal(t, 1, restored.SetAside)
			require.Equal(t, 1, taken.Unconfirmed, "the backup foretells that")
		})
	}
}

// The folder has the verdict that was given up, and the survivor has restarted and so has applied less.
func TestABackupThatIsAheadInItsSurvivorsOwnTermTakesItsDoubt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
		leader, followers := cluster.Roles()
		direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
		time.Sleep(50 * time.Millisecond) // to fall between two check-ins
		save(t, direct, proposal(coordinator, "north", "bob"))
		direct.Close()
		tape := backUp(t, cluster)
		goOnWithoutTheLeader(t, coordinator, leader, followers)
		ledgertest.PowerCut(0, followers...)
		leader.Start()
		time.Sleep(3 * time.Second)
		_, restored := restoreSurvivor(t, cluster, tape, leader)
		require.Equal(t, 1, restored.SetAside)
	})
}

// longer is enough verdicts to make the old leader's log the longest.
const longer = 12

func TestABackupOfEntriesThatWereGivenUpDoesNotPassForAShorterSurvivors(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		m, tape := missProofWith(t, longer), vfs.NewMem()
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
	for name, shutOut := range map[string]bool{"it has shut itself out": true, "no coordinator raises a doubt": false} {
		simtest.Run(t, name, func(t *testing.T) {
			m, tape := missProofWith(t, longer), vfs.NewMem()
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
			stale.Kill() // It forgets its doubt, and any conflict.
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

func TestAnInterruptedBackupThatWentPastAProofDoubtsNothing(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
		leader, followers := cluster.Roles()
		direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
		time.Sleep(50 * time.Millisecond) // to fall between two check-ins
		save(t, direct, proposal(coordinator, "north", "bob"))
		direct.Close()
		goOnWithoutTheLeader(t, coordinator, leader, followers)
		ledgertest.PowerCut(0, followers...)
		leader.Start()
		cluster.NewClient(identity.Coordinator).Require(direct.Mark())
		time.Sleep(3 * time.Second)
		tape := vfs.NewMem()
		require.Equal(t, 1, takeSurvivors(t, cluster, tape).Unconfirmed)
		manifest, err := disklog.ReadFile(tape, "/backup/backup.json")
		require.NoError(t, err)
		leader.Kill()
		followers[0].Start()
		time.Sleep(3 * time.Second)
		takeSurvivors(t, cluster, tape)
		require.NoError(t, disklog.WriteFile(tape, "/backup/backup.json", manifest)) // as if that run had been killed before it wrote its own

		_, restored := restoreSurvivor(t, cluster, tape, followers[0])
		require.EqualValues(t, 3, restored.Verdicts)
	})
}

func TestAForceDoesNotSignWhatAProofGaveUp(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		m := missProof(t)
		emptied := m.lost[0]
		emptied.Wipe()
		emptied.Start()
		awaitProblem(m.Cluster, emptied, "waiting to hear")
		operator, stuck := m.NewClient(identity.Ledger), []string{m.survivor.Name, emptied.Name}
		err := operator.ForceRecovery(patient(t), stuck, nil)
		require.ErrorContains(t, err, "nothing was changed")
		require.ErrorContains(t, err, "restore")

		m.coordinator.Close()
		keeping(t, m.Cluster, vfs.NewMem()) // It has lost its marks, so it may have returned that verdict.
		time.Sleep(3 * time.Second)
		require.Equal(t, ledger.UnheardError{"client"}, errors.Unwrap(operator.ForceRecovery(patient(t), stuck, nil)))
		require.NoError(t, operator.ForceRecovery(patient(t), stuck, []string{"client"}))
	})
}

// goOnWithoutTheLeader kills it and has the followers go on by a proof, which keeps all that it has applied.
func goOnWithoutTheLeader(t *testing.T, coordinator *ledger.Client, leader *ledgertest.Node, followers []*ledgertest.Node) {
	t.Helper()
	ledgertest.PowerCut(100, leader, followers[0])
	followers[0].Start()
	save(t, coordinator, proposal(coordinator, "north", "cy"))
}

func TestARestoreKeepsAppliedVerdictsOfACoordinatorThatWasPutBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		cluster, coordinator := startListed(t, version.Newest, disk)
		leader, followers := cluster.Roles()
		old := disk.CrashClone(vfs.CrashCloneCfg{})
		save(t, coordinator, proposal(coordinator, "north", "bob"))
		save(t, coordinator, proposal(coordinator, "north", "dee")) // It records that the one before is committed.
		goOnWithoutTheLeader(t, coordinator, leader, followers)
		coordinator.Close()
		_, err := keeping(t, cluster, old).Head(patient(t), "north")
		require.NoError(t, err)
		ledgertest.PowerCut(0, followers...)
		leader.Start()
		time.Sleep(3 * time.Second)

		taken, restored := restoreSurvivor(t, cluster, vfs.NewMem(), leader)
		require.GreaterOrEqual(t, restored.Verdicts, uint64(2))
		require.Equal(t, []string{"client"}, taken.Unheard)
	})
}

func TestABackupThatGoesPastAProofDoubtsNothing(t *testing.T) {
	for name, survivorFirst := range map[string]bool{"the old leader is read first": true, "the old leader is read last": false} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
			leader, followers := cluster.Roles()
			direct := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{leader.Addr})
			time.Sleep(50 * time.Millisecond) // to fall between two check-ins
			save(t, direct, proposal(coordinator, "north", "bob"))
			direct.Close()
			goOnWithoutTheLeader(t, coordinator, leader, followers)
			tape := vfs.NewMem()
			if !survivorFirst {
				require.True(t, takeSurvivors(t, cluster, tape).Complete)
			}
			ledgertest.PowerCut(0, followers...)
			leader.Start()
			cluster.NewClient(identity.Coordinator).Require(direct.Mark())
			time.Sleep(3 * time.Second)
			if survivorFirst {
				require.Equal(t, 1, takeSurvivors(t, cluster, tape).Unconfirmed)
				leader.Kill()
				followers[0].Start()
				time.Sleep(3 * time.Second)
			}
			_, restored := restoreSurvivor(t, cluster, tape, followers[0])
			require.EqualValues(t, 3, restored.Verdicts)
		})
	}
}

// One coordinator's last mark from before a proof says nothing of what another had returned by then.
func TestARestoreKeepsAppliedVerdictsUnlessEveryCoordinatorsMarksDisownThem(t *testing.T) {
	for name, replaced := range map[string]bool{"their coordinator is lost": false, "it has only later marks": true} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
			leader, followers := cluster.Roles()
			other := cluster.Authority.Issue(identity.Coordinator, "other")
			lost := ledger.NewClient(other, []string{leader.Addr})
			time.Sleep(50 * time.Millisecond) // to fall between two check-ins, so that the first coordinator keeps its old mark
			save(t, lost, proposal(coordinator, "north", "bob"))
			lost.Close()
			ledgertest.PowerCut(100, leader, followers[0])
			followers[0].Start()
			save(t, coordinator, proposal(coordinator, "north", "cy"))
			if replaced {
				fresh := ledger.NewClient(other, []string{leader.Addr, followers[0].Addr, followers[1].Addr})
				defer fresh.Close()
				_, err := fresh.Head(patient(t), "north")
				require.NoError(t, err)
			}
			ledgertest.PowerCut(0, followers...)
			leader.Coordinators = []string{"client", "other"}
			leader.Start()
			cluster.NewClient(identity.Coordinator).Require(lost.Mark()) // makes the survivor apply again what it had applied
			time.Sleep(3 * time.Second)

			tape := vfs.NewMem()
			taken, err := backup.TakeSurvivors(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
			require.NoError(t, err)
			leader.Wipe()
			restored, err := restore(t, tape, leader)
			require.NoError(t, err)
			require.EqualValues(t, 2, restored.Verdicts)
			require.Equal(t, []string{"other"}, taken.Unheard)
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

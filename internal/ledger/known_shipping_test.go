//go:build known

package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestKnownALossOfEveryReplicaLosesNoReturnedVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		last := s.save("ann")
		s.Nodes[0].Wipe()
		backedUp := s.backedUp()
		knowntest.Fails(t, "last-seconds-of-backup", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}

func TestKnownARestoredLedgerIsBackedUpBeforeItTakesTheArchive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		tape, _ := s.fetch()
		s.restoreFrom(tape)
		last := s.save("ann")
		time.Sleep(mostLost)
		backedUp := s.backedUp()
		knowntest.Fails(t, "last-seconds-of-backup", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}

func TestKnownACloneOfAStoppedLedgerDoesNotReplaceItsBackup(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		last := s.save("ann")
		time.Sleep(mostLost)
		startOriginal := copyMachines(s.Nodes...)
		s.restartWith(s.archive)
		s.save("in the clone")
		time.Sleep(mostLost)
		s.Client().Close()
		startOriginal()
		time.Sleep(mostLost)
		backedUp := s.backedUp()
		knowntest.Fails(t, "clone-of-stopped-ledger", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}

func TestKnownDamageToTheBackupIsNoticedAtOnce(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		last := s.save("ann")
		time.Sleep(mostLost)
		for _, name := range s.names() {
			if strings.HasSuffix(name, "-log") {
				s.archive.Objects.Store(name, []byte("a slip"))
			}
		}
		time.Sleep(mostLost)
		tape := vfs.NewMem()
		fetched, err := backup.Fetch(t.Context(), s.archive, s.trust(), tape, "/backup", quietly)
		require.NoError(t, err)
		noticed := s.member().ArchiveProblem != "" || s.backupAge() >= mostLost
		knowntest.Fails(t, "overwritten-backup", func(t require.TestingT) {
			require.True(t, noticed || len(fetched.Faults) == 0, "verdict %d is lost, and nothing says so", last.Seq)
		})
	})
}

func TestKnownTheBackupGoesOnAtOnceAfterARestartBeforeItsFirstBase(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := restartBeforeFirstBase(t)
		last := s.save("ann")
		time.Sleep(mostLost)
		backedUp := s.backedUp()
		knowntest.Fails(t, "restart-before-a-new-base", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}

func TestKnownAForceAppliesNoErasureOfACopyThatTookTheArchive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		s.save(forgotten)
		time.Sleep(mostLost)
		startOriginal := copyMachines(s.Nodes...)
		ledgertest.PowerCut(100, s.Nodes...)
		force(t, s.Cluster, s.Nodes[0], s.Nodes[1]) // From here on it is the copy.
		s.takeArchive(awaitArchiveProblem(t, s.Cluster, "take-archive"))
		remove(t, s.Client(), forgotten)
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		s.Client().Close()

		startOriginal()
		time.Sleep(mostLost)
		ledgertest.PowerCut(100, s.Nodes...)
		s.Nodes[0].Start()
		s.Nodes[1].Start()
		operator := s.NewClient(identity.Ledger)
		awaitProblem(s.Cluster, s.Nodes[1], "waiting to hear")
		s.Await(func() error {
			return operator.ForceRecovery(patient(t), []string{s.Nodes[1].Name, s.Nodes[0].Name}, nil)
		})
		time.Sleep(mostLost)
		require.NoError(t, s.takeWith(backup.ListChoice{FromClone: true}))
		left := verdictsOfForgotten(t, s.NewClient(identity.Coordinator))
		knowntest.Fails(t, "force-takes-a-copys-erasure", func(t require.TestingT) { require.Equal(t, 1, left) })
	})
}

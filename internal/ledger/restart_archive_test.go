package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// confirmRestart takes the archive, once the leader asks for that.
func (s shipper) confirmRestart() {
	s.t.Helper()
	leader := awaitArchiveProblem(s.t, s.Cluster, store.ErrRestarted.Error())
	require.NoError(s.t, backup.TakeArchive(patient(s.t), s.NewClient(identity.Ledger), leader, s.archive))
}

// archivedVerdicts returns the content of the archive's packs and slices.
func (s shipper) archivedVerdicts() map[any]any {
	objects := map[any]any{}
	for name, content := range s.archive.Objects.Range {
		if strings.HasSuffix(name.(string), ".pack") || strings.HasPrefix(name.(string), "slice-") {
			objects[name] = content
		}
	}
	return objects
}

func TestALedgerThatMayBeACloneOfAStoppedOneErasesNothingInTheArchive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		remove(t, s.Client(), "nobody") // It makes the replica pack its log.
		awaitPurge(t, s.Cluster)
		time.Sleep(time.Minute)
		before := s.archivedVerdicts()
		require.NotEmpty(t, before)

		s.restartWith(s.archive)
		require.Empty(t, s.member().ArchiveProblem, "a restart alone needs nobody")
		remove(t, s.Client(), forgotten)
		for range 2 { // Another restart does not make the erasure an earlier one.
			time.Sleep(time.Minute)
			require.Equal(t, before, s.archivedVerdicts())
			require.Positive(t, s.member().Purging)
			s.restartWith(s.archive)
		}
		last := s.save("ann")
		time.Sleep(mostLost)
		require.Equal(t, last.Seq, s.backedUp())

		s.confirmRestart()
		awaitPurge(t, s.Cluster)
		require.NotEqual(t, before, s.archivedVerdicts())
	})
}

func TestAnErasureFromBeforeARestartIsPurgedWithNoCommand(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		time.Sleep(mostLost)
		remove(t, s.Client(), forgotten)
		s.restartWith(s.archive)
		awaitPurge(t, s.Cluster)
	})
}

func TestThePauseAfterARestartIsShortThoughTheBackupWasLate(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].ScrubEvery = time.Minute
		s.restartWith(slowToList{filtered{s.archive, func(name string, size int64) (int64, error) {
			if strings.HasPrefix(name, "backup-") {
				return 0, errors.New("the backup is refused")
			}
			return size, nil
		}}})
		time.Sleep(time.Minute)

		s.restartWith(s.archive)
		last := s.save("ann")
		time.Sleep(time.Minute)
		require.Equal(t, last.Seq, s.backedUp())
	})
}

// slowToList never ends a listing of an object's versions.
type slowToList struct{ pack.Archive }

func (slowToList) Earlier(ctx context.Context, _ string) ([]pack.Version, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnErasureThatWaitsForTheOperatorDoesNotEndTheBackup(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].ScrubEvery = time.Minute
		s.restartWith(s.archive)
		s.save(forgotten)
		remove(t, s.Client(), forgotten) // It packs the log before any of that has been shipped.
		time.Sleep(time.Minute)
		last := s.save("ann")
		time.Sleep(mostLost)
		require.Equal(t, last.Seq, s.backedUp())
	})
}

func TestTheBackupGoesOnAtOnceAfterARestartOfAll(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].ScrubEvery = time.Minute
		for range 2 {
			s.restartWith(s.archive)
			last := s.save("ann")
			time.Sleep(3 * time.Second)
			require.Equal(t, last.Seq, s.backedUp())
		}
		last := s.save("bob")
		time.Sleep(time.Minute)
		require.Equal(t, last.Seq, s.backedUp())
		require.NotContains(t, strings.Join(s.names(), " "), "early")
	})
}

func TestTheBackupGoesOnAtOnceThoughAnErasureCameJustBeforeTheRestart(t *testing.T) {
	for name, leadMoves := range map[string]bool{"the first leader stays": false, "the lead moves before the archive answers": true} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 3)
			s.save(forgotten)
			time.Sleep(mostLost / 2)
			remove(t, s.Client(), forgotten)
			ledgertest.PowerCut(100, s.Nodes...)
			time.Sleep(mostLost / 2) // The cut for that erasure is now due.
			if leadMoves {
				s.archive.Fault.Store(new(archiveIsDown))
			}
			for _, n := range s.Nodes {
				n.ScrubEvery = time.Minute
				n.Start()
			}
			if leadMoves {
				time.Sleep(mostLost / 2)
				s.Leader().Stop()
				s.archive.Fault.Store(nil)
			}
			time.Sleep(mostLost / 2)
			last := s.save("ann")
			time.Sleep(4 * time.Second)
			require.Equal(t, last.Seq, s.backedUp())
			require.True(t, slices.ContainsFunc(s.Nodes, func(n *ledgertest.Node) bool {
				snap, err := store.ReadSnapshot(n.Disk, ledgertest.Dir)
				return err == nil && snap.Index > 0
			}), "the erasure is packed all the same")
		})
	}
}

func TestARunningLedgerVoidsWhatItsCloneShipsEarly(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		kept := s.save("ann")
		time.Sleep(mostLost)
		startOriginal := copyMachines(s.Nodes...)
		s.Nodes[0].ScrubEvery = time.Minute
		s.restartWith(s.archive)
		for range 100 {
			s.save("in the clone")
		}
		time.Sleep(3 * time.Second)
		s.Client().Close()
		s.Nodes[0].Stop()
		early := map[any]any{}
		for name := range s.archive.Objects.Range {
			if strings.Contains(name.(string), "early") {
				early[name], _ = s.archive.Objects.LoadAndDelete(name)
			}
		}
		require.NotEmpty(t, early)
		startOriginal()
		time.Sleep(time.Minute)
		for name, content := range early {
			s.archive.Objects.Store(name, content)
		}
		require.Equal(t, kept.Seq, s.backedUp())
	})
}

func TestAnIdleClonesEarlyPiecesDoNotHideTheLedgers(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save("ann")
		time.Sleep(mostLost)
		s.Client().Close()
		startOriginal := copyMachines(s.Nodes...)
		s.Nodes[0].ScrubEvery = time.Minute
		for range 8 { // Each start makes the clone's log longer.
			s.Nodes[0].Stop()
			s.Nodes[0].Start()
			time.Sleep(3 * time.Second)
		}
		require.Contains(t, strings.Join(s.names(), " "), "early")
		startOriginal()
		c := s.NewClient(identity.Coordinator)
		_, err := c.Head(patient(t), "north")
		require.NoError(t, err)
		last := save(t, c, proposal(c, "north", "bob"))
		time.Sleep(3 * time.Second)
		require.Equal(t, last.Seq, s.backedUp())
	})
}

func TestTheBackupKeepsUpThroughRestartsInARow(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].ScrubEvery = time.Minute
		for restart := range 4 { // Each comes before the last one's wait for the archive is over.
			s.restartWith(s.archive)
			packed, err := store.ReadSnapshot(s.Nodes[0].Disk, ledgertest.Dir)
			require.NoError(t, err)
			s.save(forgotten)
			remove(t, s.Client(), forgotten)
			var last ledger.Saved
			for range 100 {
				last = s.save("ann")
				time.Sleep(200 * time.Millisecond)
			}
			time.Sleep(3 * time.Second)
			now, err := store.ReadSnapshot(s.Nodes[0].Disk, ledgertest.Dir)
			require.NoError(t, err)
			require.Greater(t, now.Index, packed.Index, "the erasure has the log packed")
			require.Equal(t, last.Seq, s.backedUp(), "after restart %d", restart)
		}
	})
}

func TestARestartOfMostReplicasHoldsUpNoPurge(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		s.save(forgotten)
		remove(t, s.Client(), "nobody") // It makes the replicas pack their logs.
		awaitPurge(t, s.Cluster)
		time.Sleep(time.Minute)
		before := s.archivedVerdicts()
		holder, err := pack.ReadHolder(t.Context(), s.archive)
		require.NoError(t, err)

		_, followers := s.Roles()
		ledgertest.PowerCut(100, followers...)
		for _, n := range followers {
			n.Start()
		}
		time.Sleep(time.Minute)
		later, err := pack.ReadHolder(t.Context(), s.archive)
		require.NoError(t, err)
		require.NotEqual(t, holder.Epoch, later.Epoch)
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)
		require.NotEqual(t, before, s.archivedVerdicts())
	})
}

// slowToRead takes a while to open each object of the list.
type slowToRead struct{ pack.Archive }

func (a slowToRead) Open(ctx context.Context, name string) (io.ReaderAt, int64, error) {
	if strings.HasPrefix(name, "list-") {
		time.Sleep(time.Second)
	}
	return a.Archive.Open(ctx, name)
}

func TestALongListDoesNotDelayTheReturnAfterARestart(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		for i := range 160 {
			remove(t, s.Client(), fmt.Sprint("guest ", i))
			time.Sleep(200 * time.Millisecond)
		}
		names, err := s.archive.List(t.Context(), "list-")
		require.NoError(t, err)
		require.Greater(t, len(names), 150)

		s.Nodes[0].Stop()
		s.Nodes[0].Archive = slowToRead{s.archive}
		began := time.Now()
		s.Nodes[0].Start()
		c := s.NewClient(identity.Coordinator)
		_, err = c.Head(patient(t), "north")
		require.NoError(t, err)
		require.Less(t, time.Since(began), 3*time.Second)
	})
}

func TestEarlyPiecesGoOnFromThoseOfEarlierRestarts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].ScrubEvery = time.Hour // So no wait for the archive ends, and no base takes the early pieces' place.
		for restart := range 3 {
			s.restartWith(s.archive)
			s.save(forgotten)
			time.Sleep(mostLost)
			remove(t, s.Client(), forgotten)
			time.Sleep(mostLost)
			last := s.save("ann")
			time.Sleep(mostLost)
			packed, err := store.ReadSnapshot(s.Nodes[0].Disk, ledgertest.Dir)
			require.NoError(t, err)
			require.Greater(t, packed.Verdicts, uint64(2*restart), "the next epoch cannot ship that verdict again")
			require.Equal(t, last.Seq, s.backedUp(), "after restart %d", restart)
		}
	})
}

func TestTheBackupsAgeCountsTheEarlyPiecesOfEarlierRestarts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].ScrubEvery = time.Hour // So no wait for the archive ends.
		for restart := range 3 {
			s.restartWith(s.archive)
			require.Less(t, s.backupAge(), 5*time.Second, "after restart %d", restart)
			require.NotContains(t, s.member().ArchiveProblem, "behind")
			s.save(forgotten)
			remove(t, s.Client(), forgotten) // It makes the replica pack its log.
			time.Sleep(mostLost)
		}
	})
}

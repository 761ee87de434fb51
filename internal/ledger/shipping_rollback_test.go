package ledger_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

func TestALedgerThatIsRolledBackPastItsBackupButNotItsHolderLeavesTheBackupAlone(t *testing.T) {
	for _, savedSince := range []int{0, 30} {
		t.Run(fmt.Sprint(savedSince), func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				s := startShipping(t, 1)
				n := s.Nodes[0]
				s.save("ann")
				time.Sleep(mostLost)
				holder, _ := s.archive.Objects.Load("holder.json")
				image := s.Twin(n)
				lost := s.save("bob")
				time.Sleep(mostLost / 2)
				n.Stop()
				s.Client().Close() // Its mark would stop the ledger.
				s.archive.Objects.Store("holder.json", holder)

				n.Archive = nil // The log grows before the archive is seen.
				n.Disk, n.Credentials = image.Disk, image.Credentials
				n.Start()
				c := s.NewClient(identity.Coordinator)
				for range savedSince {
					save(t, c, proposal(c, "north", "cy"))
				}
				before := s.names()
				n.Stop()
				n.Archive = s.archive
				n.Start()
				time.Sleep(time.Minute)
				require.ElementsMatch(t, before, s.names())
				require.Equal(t, lost.Seq, s.backedUp())

				status, err := c.Status(patient(t))
				require.NoError(t, err)
				require.Contains(t, status.Members[0].ArchiveProblem, "older disks")
				more, err := backup.ArchiveHasMore(patient(t), s.NewClient(identity.Ledger), status.Members[0], s.archive)
				require.NoError(t, err)
				require.True(t, more)
				s.takeArchive(status.Members[0])
				last := save(t, c, proposal(c, "north", "dee"))
				time.Sleep(mostLost)
				require.Equal(t, last.Seq, s.backedUp())
			})
		})
	}
}

func TestThePauseAfterARestartIsShortInABucketThatKeepsEveryVersion(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		s.Nodes[0].Stop()
		holder, err := pack.ReadHolder(t.Context(), s.archive)
		s.archive.Locked.Store(true)
		for err == nil && !holder.Seldom {
			require.NoError(t, holder.Write(t.Context(), s.archive))
			holder, err = pack.ReadHolder(t.Context(), s.archive)
		}
		require.NoError(t, err)
		s.Nodes[0].ScrubEvery = time.Minute
		s.restartWith(s.archive)
		last := s.save("ann")
		time.Sleep(time.Minute)
		require.Equal(t, last.Seq, s.backedUp())
	})
}

func TestALockedPurgeHidesNoOtherFaultOfTheArchive(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		outgrow(t, s.Cluster)
		time.Sleep(mostLost)
		s.archive.Locked.Store(true)
		remove(t, s.Client(), forgotten)
		s.restartWith(filtered{s.archive, func(name string, size int64) (int64, error) {
			if strings.HasSuffix(name, "-log") {
				return 0, errors.New("the backup is refused")
			}
			return size, nil
		}})
		time.Sleep(time.Minute)
		require.Regexp(t, "cannot purge.*the backup is refused", strings.Join(strings.Fields(s.member().ArchiveProblem), " "))
	})
}

// giveUpWhatIsBackedUp leaves the verdict "given up" in the backup and not in the log, within one epoch, as a proof does.
func (s shipper) giveUpWhatIsBackedUp() *ledger.Client {
	t := s.t
	time.Sleep(mostLost / 2)
	putBack, shared := copyMachines(s.Nodes...), maps.Collect(s.archive.Objects.Range)
	s.save("given up")
	time.Sleep(mostLost / 2)
	s.Client().Close()
	s.archive.Fault.Store(new(archiveIsDown))
	putBack()
	other := maps.Collect(s.archive.Objects.Range)
	s.archive.Objects.Clear()
	for name, content := range shared {
		s.archive.Objects.Store(name, content)
	}
	s.archive.Fault.Store(nil)
	c := s.NewClient(identity.Coordinator)
	save(t, c, proposal(c, "north", "ann"))
	time.Sleep(mostLost)

	status, err := c.Status(patient(t))
	require.NoError(t, err)
	for _, n := range s.Nodes {
		if n.Name == status.Leader {
			n.Stop()
		}
	}
	for _, name := range s.names() {
		s.archive.Objects.Delete(name)
	}
	for name, content := range other {
		s.archive.Objects.LoadOrStore(name, content)
	}
	return c
}

func TestANewLeaderInTheSameEpochDoesNotGoOnWithABackupOfAnotherLog(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		c := s.giveUpWhatIsBackedUp()
		last := save(t, c, proposal(c, "north", "bob"))
		time.Sleep(mostLost / 2)
		require.Equal(t, last.Seq, s.backedUp())
		require.Empty(t, s.decrypted().Holding([]byte("given up")))
	})
}

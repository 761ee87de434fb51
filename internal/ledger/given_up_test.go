package ledger_test

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

// A log that is given up for older disks has the same history as the one that goes on, or a later one.

// changeOften returns the revision of its last change.
func changeOften(t *testing.T, c *ledger.Client, times int) (rev uint64) {
	t.Helper()
	for n := range times {
		var err error
		rev, err = c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "other/" + strconv.Itoa(n), Value: []byte{1}}}})
		require.NoError(t, err)
	}
	return rev
}

func TestNoRevisionOfALogThatIsGivenUpIsUsedAgain(t *testing.T) {
	for name, begin := range map[string]func(shipper){
		"a rollback": func(shipper) {},
		"an abandoned recovery": func(s shipper) {
			tape, _ := s.fetch()
			s.takeArchive(s.restoreFrom(tape))
		},
	} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startListing(t)
			require.NoError(t, catalog.New(s.Client()).Update(patient(t), func(tx *catalog.Tx) error {
				catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 1})
				return nil
			}))
			kept := changeOften(t, s.Client(), 1)
			putBack := copyMachines(s.Nodes...)
			begin(s)
			givenUp := changeOften(t, s.Client(), 50)
			s.restrict()
			putBack()
			time.Sleep(mostLost)
			require.NoError(t, s.takeWith(backup.ListChoice{FromRollback: true}))

			c := s.NewClient(identity.Coordinator)
			later := changeOften(t, c, 1)
			require.Greater(t, later, givenUp)
			copied := catalog.New(c)
			_, err := copied.Sync(patient(t))
			require.NoError(t, err)
			require.True(t, copied.RecoveredSince(kept), "a token from then may have been used or withdrawn")
			require.False(t, copied.RecoveredSince(later))
			graceFrom := time.UnixMicro(int64(catalog.Tenants.Revision(copied.Snapshot())))
			require.WithinDuration(t, time.Now(), graceFrom, time.Minute, "a period that is back has its day of grace")
			changes, err := c.Changes(patient(t), givenUp, 0)
			require.NoError(t, err)
			require.True(t, changes.Full, "a copy of the catalog from that log must be made anew")
		})
	}
}

// takeUnseen puts the replica back, and takes the archive over while only the operator can reach it.
func (s shipper) takeUnseen(putBack func()) {
	s.Nodes[0].Kill()
	operators := new(packtest.Archive)
	for name, content := range s.archive.Objects.Range {
		operators.Objects.Store(name, content)
	}
	s.archive.Fault.Store(new(archiveIsDown))
	putBack()
	time.Sleep(mostLost)
	require.NoError(s.t, shipper{s.Cluster, s.t, operators}.takeWith(backup.ListChoice{FromRollback: true}))
	for name, content := range operators.Objects.Range {
		s.archive.Objects.Store(name, content)
	}
	s.archive.Fault.Store(nil)
}

func TestNoRevisionIsUsedAgainThoughTheArchiveIsTakenBeforeTheLeaderSeesTheRollback(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		putBack := copyMachines(s.Nodes...)
		givenUp := changeOften(t, s.Client(), 50)
		s.save("ann")
		time.Sleep(mostLost)
		s.Client().Close()
		s.takeUnseen(putBack)
		require.Greater(t, changeOften(t, s.NewClient(identity.Coordinator), 1), givenUp)
	})
}

func TestAnAbandonedRecoverysErasuresComeFirstThoughTheArchiveIsTakenBeforeTheLeaderSeesIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		putBack := copyMachines(s.Nodes...)
		tape, _ := s.fetch()
		s.takeArchive(s.restoreFrom(tape))
		s.restrict()
		s.Nodes[0].Archive = filtered{s.archive, func(name string, size int64) (int64, error) {
			if strings.HasPrefix(name, "list-") {
				return 0, errors.New("the list is slow")
			}
			return size, nil
		}}
		s.takeUnseen(putBack)
		s.requireRestricted()
	})
}

func TestTakingTheArchiveWithNothingGivenUpMakesNoJump(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		before := changeOften(t, s.Client(), 1)
		time.Sleep(mostLost)
		s.Client().Close()
		s.takeUnseen(copyMachines(s.Nodes...))
		require.Less(t, changeOften(t, s.NewClient(identity.Coordinator), 1), before+100)
	})
}

func TestAFolderOfALogThatWasGivenUpLacksWhatTheArchiveHas(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startListing(t)
		putBack := copyMachines(s.Nodes...)
		for range 100 {
			s.save("given up")
		}
		time.Sleep(mostLost)
		tape := backUp(t, s.Cluster)
		short, err := backup.ShortfallOf(t.Context(), tape, "/backup", s.archive, nil)
		require.NoError(t, err)
		require.False(t, short.ArchiveHasMore)
		s.Client().Close()
		putBack()
		time.Sleep(mostLost)
		require.NoError(t, s.takeWith(backup.ListChoice{FromRollback: true}))
		c := s.NewClient(identity.Coordinator)
		save(t, c, proposal(c, "north", "ann"))
		time.Sleep(mostLost)
		c.Close()

		short, err = backup.ShortfallOf(t.Context(), tape, "/backup", s.archive, nil)
		require.NoError(t, err)
		assert.True(t, short.ArchiveHasMore, "restore")
		s.Nodes[0].Wipe()
		_, err = restore(t, tape, s.Nodes[0])
		require.NoError(t, err)
		s.Nodes[0].Start()
		time.Sleep(mostLost)
		more, err := backup.ArchiveHasMore(patient(t), s.NewClient(identity.Ledger), s.asOperatorSees(), s.archive)
		require.NoError(t, err)
		assert.True(t, more, "take-archive")
	})
}

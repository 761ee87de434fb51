package ledger_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

func TestABackupThatEndsWithItsSnapshotGoesOnFromASurvivorThatHasPackedLess(t *testing.T) {
	simtest.Test(t, testABackupThatEndsWithItsSnapshotGoesOnFromASurvivorThatHasPackedLess)
}

func testABackupThatEndsWithItsSnapshotGoesOnFromASurvivorThatHasPackedLess(t *testing.T) {
	cluster, tape := ledgertest.New(t, 3), vfs.NewMem()
	survivor, others := cluster.Nodes[0], cluster.Nodes[1:]
	survivor.Start()
	for _, n := range others {
		n.Window = smallWindow
		n.Start()
	}
	cluster.AwaitReady()
	saveFillers(t, cluster)
	cluster.Await(func() error {
		for _, n := range others {
			if snap, err := store.ReadSnapshot(n.Disk, ledgertest.Dir); err != nil || snap.Index == 0 {
				return errors.New("a replica has packed nothing")
			}
		}
		return nil
	})
	c, operator := cluster.Client(), cluster.NewClient(identity.Ledger)
	save(t, c, proposal(c, "north", "last"))
	end, err := operator.Applied(patient(t))
	require.NoError(t, err)
	cluster.Await(func() error {
		status, err := operator.Status(patient(t))
		if err == nil && slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Applied < end }) {
			return errors.New("a replica is behind")
		}
		return err
	})
	survivor.Kill()
	interrupted, interrupt := context.WithCancel(t.Context())
	_, err = backup.Take(interrupted, operator, tape, "/backup", nil, func(_, _ uint64) { interrupt() })
	require.ErrorIs(t, err, context.Canceled)

	for _, n := range others {
		n.Kill()
	}
	survivor.Start()
	taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	require.Greater(t, taken.Entries+uint64(taken.Unconfirmed), end-1)
}

// A coordinator that cannot read the catalog for 5 s refuses every check.
func TestReadsThatWaitForTheArchiveDoNotHoldUpTheCatalog(t *testing.T) {
	simtest.Test(t, testReadsThatWaitForTheArchiveDoNotHoldUpTheCatalog)
}

func testReadsThatWaitForTheArchiveDoNotHoldUpTheCatalog(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	save(t, c, proposal(c, "north", "ann"))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	var waiting atomic.Int64
	archive.Fault.Store(new(func(ctx context.Context) error {
		waiting.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}))
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for range 40 {
		readers.Go(func() { _, _ = c.Read(t.Context(), ledger.Query{Tenant: "north"}) })
	}
	require.Eventually(t, func() bool { return waiting.Load() >= 4 }, time.Minute, time.Millisecond)
	time.Sleep(100 * time.Millisecond) // for the rest to queue
	_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "key"}}})
	require.NoError(t, err)
	changes, err := c.Changes(within(t, 5*time.Second), 0, 0, entry.VersionKey)
	require.NoError(t, err)
	require.Len(t, changes.Put, 1)
}

// A ledger that starts again from old disks uses its terms again.
func TestABackupKeepsTheVerdictsThatARollbackLost(t *testing.T) {
	simtest.Test(t, testABackupKeepsTheVerdictsThatARollbackLost)
}

func testABackupKeepsTheVerdictsThatARollbackLost(t *testing.T) {
	cluster := startPacking(t, 1, nil)
	n, tape := cluster.Nodes[0], vfs.NewMem()
	take := func() error {
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		return err
	}
	c := cluster.Client()
	save(t, c, proposal(c, "north", "ann"))
	rollBack := copyMachines(n)
	rollBack()
	cluster.Await(n.Ready)
	c = cluster.NewClient(identity.Coordinator)
	lost := save(t, c, proposal(c, "north", "bob"))
	require.NoError(t, take())

	c.Close() // Its mark would stop the ledger.
	rollBack()
	cluster.Await(n.Ready)
	c = cluster.NewClient(identity.Coordinator)
	for range 40 {
		p := proposal(c, "south", "filler")
		p.Body = make([]byte, 4<<10)
		save(t, c, p)
	}
	awaitSnapshots(cluster, func(snap *store.Snapshot) bool { return snap.Index > 20 })
	refusal := take()

	n.Wipe()
	_, err := restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	cluster.Await(n.Ready)
	require.Contains(t, audit(t, cluster.NewClient(identity.Coordinator)), lost)
	require.ErrorContains(t, refusal, "begin a new one")
}

func TestABackupKeepsItsEntriesUnlessItHasReadTheirPackInTheArchive(t *testing.T) {
	simtest.Test(t, testABackupKeepsItsEntriesUnlessItHasReadTheirPackInTheArchive)
}

func testABackupKeepsItsEntriesUnlessItHasReadTheirPackInTheArchive(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c, n, tape := cluster.Client(), cluster.Nodes[0], vfs.NewMem()
	take := func(archive pack.Archive) error {
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
		return err
	}
	saved := save(t, c, proposal(c, "north", "ann"))
	require.NoError(t, take(nil))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	snap, err := store.ReadSnapshot(n.Disk, ledgertest.Dir)
	require.NoError(t, err)
	archive.Objects.Delete(snap.Packs[0].Name())
	require.ErrorContains(t, take(nil), "--archive")
	require.ErrorContains(t, take(archive), snap.Packs[0].Name())

	n.Wipe()
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	cluster.Await(n.Ready)
	require.Equal(t, []ledger.Saved{saved}, audit(t, cluster.NewClient(identity.Coordinator)))
}

func TestABackupGoesOnWhenAPackIsArchivedUnderIt(t *testing.T) {
	t.Parallel()
	archive := new(packtest.Archive)
	archive.Fault.Store(new(func(context.Context) error { return errorfs.ErrInjected }))
	cluster := startPacking(t, 1, archive)
	outgrow(t, cluster)
	tape := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, store.PacksDir) && archive.Fault.Swap(nil) != nil {
			awaitSnapshots(cluster, allArchived)
		}
		return nil
	}))
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
	require.NoError(t, err)
}

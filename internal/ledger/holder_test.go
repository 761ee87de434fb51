package ledger_test

import (
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// archiving returns a ledger of one replica that has archived a verdict of the subject forgotten.
func archiving(t *testing.T, archive pack.Archive) *ledgertest.Cluster {
	t.Helper()
	cluster := startPacking(t, 1, archive)
	save(t, cluster.Client(), proposal(cluster.Client(), "north", forgotten))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	awaitHolder(t, archive)
	return cluster
}

func awaitHolder(t *testing.T, archive pack.Archive) {
	t.Helper()
	require.Eventually(t, func() bool {
		holder, _ := pack.ReadHolder(t.Context(), archive)
		return holder.Founding != 0
	}, ledgertest.Patience, 10*time.Millisecond)
}

func packsOf(archive *packtest.Archive) map[any]any {
	objects := maps.Collect(archive.Objects.Range)
	maps.DeleteFunc(objects, func(name, _ any) bool { return !strings.HasSuffix(name.(string), ".pack") })
	return objects
}

func TestAnotherClustersArchiveCannotBeTaken(t *testing.T) {
	t.Parallel()
	theirs, ours := new(packtest.Archive), new(packtest.Archive)
	archiving(t, theirs).Nodes[0].Stop()
	cluster := archiving(t, ours)
	leader, client := awaitArchiveProblem(t, cluster, ""), cluster.NewClient(identity.Ledger)
	require.ErrorIs(t, backup.TakeArchive(t.Context(), client, leader, theirs), pack.ErrForeign)
	theirs.Objects.Delete("holder.json") // as 0.4.0 leaves it
	require.ErrorContains(t, backup.TakeArchive(t.Context(), client, leader, theirs), "another cluster's")
	require.NoError(t, backup.TakeArchive(t.Context(), client, leader, ours))
}

func TestAnArchiveWhoseHolderIsDamagedCanBeTaken(t *testing.T) {
	simtest.Test(t, testAnArchiveWhoseHolderIsDamagedCanBeTaken)
}

func testAnArchiveWhoseHolderIsDamagedCanBeTaken(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := archiving(t, archive)
	cluster.Nodes[0].Stop()
	archive.Objects.Store("holder.json", []byte(`{"version":1,"fou`))
	cluster.Nodes[0].Start()
	leader := awaitArchiveProblem(t, cluster, "take-archive")
	require.NoError(t, backup.TakeArchive(t.Context(), cluster.NewClient(identity.Ledger), leader, archive))
	remove(t, cluster.Client(), forgotten)
	awaitPurge(t, cluster)
}

func TestACopiedFolderBesideAnOriginalIsNoClone(t *testing.T) {
	simtest.Test(t, testACopiedFolderBesideAnOriginalIsNoClone)
}

func testACopiedFolderBesideAnOriginalIsNoClone(t *testing.T) {
	const place = ledgertest.Dir + "/archive-place"
	archive := new(packtest.Archive)
	cluster := startPacking(t, 3, archive)
	awaitHolder(t, archive)
	for _, n := range cluster.Nodes {
		n.Stop()
	}
	cluster.Nodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40}) // so that a copy leads
	original, err := disklog.ReadFile(cluster.Nodes[0].Disk, place)
	require.NoError(t, err)
	for _, n := range cluster.Nodes[1:] {
		require.NoError(t, disklog.WriteFile(n.Disk, place, []byte("\x01an inode")))
	}
	for _, n := range cluster.Nodes {
		n.Start()
	}
	for _, n := range cluster.Nodes {
		require.Eventually(t, func() bool {
			noted, _ := disklog.ReadFile(n.Disk, place)
			return string(noted) == string(original)
		}, ledgertest.Patience, 10*time.Millisecond)
	}
}

func TestALedgerFromCopiedDisksLeavesTheArchiveAloneUntilItTakesOver(t *testing.T) {
	simtest.Test(t, testALedgerFromCopiedDisksLeavesTheArchiveAloneUntilItTakesOver)
}

func testALedgerFromCopiedDisksLeavesTheArchiveAloneUntilItTakesOver(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := archiving(t, archive)
	c, n := cluster.Client(), cluster.Nodes[0]
	copied := cluster.Twin(n)
	save(t, c, proposal(c, "north", "bob"))
	require.Eventually(t, func() bool {
		holder, _ := pack.ReadHolder(t.Context(), archive)
		applied, _ := cluster.NewClient(identity.Ledger).Applied(t.Context())
		return holder.Index == applied
	}, ledgertest.Patience, 10*time.Millisecond)
	n.Stop()
	c.Close() // Its mark would stop the copy.
	before := packsOf(archive)

	n.Disk, n.Credentials = copied.Disk, copied.Credentials
	n.Start()
	c = cluster.NewClient(identity.Coordinator)
	remove(t, c, forgotten)
	var leader ledger.Member
	require.Eventually(t, func() bool {
		status, err := c.Status(t.Context())
		if err == nil {
			leader = status.Members[0]
		}
		return strings.Contains(leader.ArchiveProblem, "this is a clone") && strings.Contains(n.Log(), "cannot purge")
	}, ledgertest.Patience, 10*time.Millisecond)
	require.Equal(t, before, packsOf(archive))

	require.NoError(t, backup.TakeArchive(t.Context(), cluster.NewClient(identity.Ledger), leader, archive))
	awaitPurge(t, cluster)
	require.Empty(t, packtest.Stored{}.AddArchive(t, archive).Holding([]byte(forgotten)))
}

func TestABackupIsNotGoodUnlessTheArchiveHasItsPacks(t *testing.T) {
	simtest.Test(t, testABackupIsNotGoodUnlessTheArchiveHasItsPacks)
}

func testABackupIsNotGoodUnlessTheArchiveHasItsPacks(t *testing.T) {
	archive, tape := new(packtest.Archive), vfs.NewMem()
	cluster := archiving(t, archive)
	take := func() error {
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
		return err
	}
	require.NoError(t, take())
	checked, err := backup.Check(t.Context(), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	require.Positive(t, checked.Unread)
	_, err = backup.Check(t.Context(), tape, "/backup", archive, quietly)
	require.NoError(t, err)

	snap, err := store.ReadSnapshot(tape, "/backup")
	require.NoError(t, err)
	archive.Objects.Delete(snap.Packs[0].Name())
	require.ErrorContains(t, take(), "the archive lacks")
	_, err = backup.Check(t.Context(), tape, "/backup", archive, quietly)
	require.ErrorContains(t, err, "cannot be restored whole")
}

func TestACheckGoesOnWhenARunReplacesTheSnapshot(t *testing.T) {
	simtest.Test(t, testACheckGoesOnWhenARunReplacesTheSnapshot)
}

func testACheckGoesOnWhenARunReplacesTheSnapshot(t *testing.T) {
	cluster, tape := startPacking(t, 1, nil), vfs.NewMem()
	take := func() {
		outgrow(t, cluster)
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
	}
	take()
	meanwhile := sync.OnceFunc(func() { take(); take() })
	watched := errorfs.Wrap(tape, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".pack") {
			meanwhile()
		}
		return nil
	}))
	_, err := backup.Check(t.Context(), watched, "/backup", nil, quietly)
	require.NoError(t, err)
}

func TestAReadOfABackupGoesOnWhenARunReplacesTheSnapshot(t *testing.T) {
	simtest.Test(t, testAReadOfABackupGoesOnWhenARunReplacesTheSnapshot)
}

func testAReadOfABackupGoesOnWhenARunReplacesTheSnapshot(t *testing.T) {
	cluster, tape := startPacking(t, 1, nil), vfs.NewMem()
	take := func() {
		outgrow(t, cluster)
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
	}
	take()
	meanwhile := sync.OnceFunc(func() { take(); take() })
	watched := errorfs.Wrap(tape, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".pack") {
			meanwhile()
		}
		return nil
	}))
	require.NoError(t, backup.Read(t.Context(), watched, "/backup", "/work", nil, quietly, func(*backup.Content) error { return nil }))
}

func TestABackupPassesOverAnotherClustersFolder(t *testing.T) {
	simtest.Test(t, testABackupPassesOverAnotherClustersFolder)
}

func testABackupPassesOverAnotherClustersFolder(t *testing.T) {
	other, cluster := ledgertest.Start(t, 3), ledgertest.Start(t, 3)
	saveFillers(t, other)
	foreign, n := other.Leader(), cluster.Followers()[0]
	foreign.Stop()
	n.Stop()
	n.Disk = foreign.Disk
	require.NoError(t, n.Credentials.RemoveAll("/"+store.NoteFile)) // With its list, the replica would refuse the folder.
	n.Start()
	awaitLog(cluster, n, "opened the data folder\" verdicts=30")
	_, err := backup.Take(patient(t), cluster.NewClient(identity.Ledger), vfs.NewMem(), "/backup", nil, quietly)
	require.NoError(t, err)
}

func TestAFirstBackupThatWasStoppedIsTakenUpAgain(t *testing.T) {
	simtest.Test(t, testAFirstBackupThatWasStoppedIsTakenUpAgain)
}

func testAFirstBackupThatWasStoppedIsTakenUpAgain(t *testing.T) {
	cluster, tape := ledgertest.Start(t, 1), vfs.NewMem()
	require.NoError(t, disklog.WriteFile(tape, "/backup.json.new", nil))
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/", nil, quietly)
	require.NoError(t, err)
}

func TestTheHeadOfARestoredLedgerHasAFloorAboveWhatWasLost(t *testing.T) {
	simtest.Test(t, testTheHeadOfARestoredLedgerHasAFloorAboveWhatWasLost)
}

func testTheHeadOfARestoredLedgerHasAFloorAboveWhatWasLost(t *testing.T) {
	cluster, tape := ledgertest.Start(t, 1), vfs.NewMem()
	c, n := cluster.Client(), cluster.Nodes[0]
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	lost := save(t, c, proposal(c, "north", "ann"))
	n.Wipe()
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	cluster.AwaitReady()
	head, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	require.IsIncreasing(t, []uint64{head.Seq, lost.Seq, head.Floor, save(t, c, proposal(c, "north", "ann")).Seq})
}

func TestLookingAtTheSnapshotAgainAndAgainDoesNotStopPacking(t *testing.T) {
	simtest.Test(t, testLookingAtTheSnapshotAgainAndAgainDoesNotStopPacking)
}

func testLookingAtTheSnapshotAgainAndAgainDoesNotStopPacking(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := archiving(t, archive)
	client := cluster.NewClient(identity.Ledger)
	go func() {
		for sleep.For(t.Context(), 100*time.Millisecond) == nil {
			_, _ = backup.Strays(t.Context(), client, archive)
		}
	}()
	remove(t, cluster.Client(), forgotten)
	awaitPurge(t, cluster)
}

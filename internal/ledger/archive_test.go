package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

// awaitArchiveProblem waits until the first replica reports one with that text, or none.
func awaitArchiveProblem(t *testing.T, cluster *ledgertest.Cluster, text string) (m ledger.Member) {
	t.Helper()
	cluster.Await(func() error {
		status, err := cluster.Client().Status(patient(t))
		if err != nil {
			return err
		}
		if m = status.Members[0]; !strings.Contains(m.ArchiveProblem, text) || text == "" && m.ArchiveProblem != "" {
			return fmt.Errorf("the archive's problem is %q", m.ArchiveProblem)
		}
		return nil
	})
	return m
}

func TestARefusedKeyShowsInTheStatusOfAnIdleLedgerAndInReads(t *testing.T) {
	t.Parallel()
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	archive.Fault.Store(new(func(context.Context) error { return errors.New("the token has expired") }))
	require.Empty(t, awaitArchiveProblem(t, cluster, "the token has expired").Problem)
	_, err := cluster.Client().Read(patient(t), ledger.Query{Tenant: "south"})
	require.ErrorIs(t, err, entry.ErrArchive)
	archive.Fault.Store(nil)
	awaitArchiveProblem(t, cluster, "")
}

func TestARestoredLedgerPurgesTheArchiveOnlyOnceItHasTakenItOver(t *testing.T) {
	simtest.Test(t, testARestoredLedgerPurgesTheArchiveOnlyOnceItHasTakenItOver)
}

func testARestoredLedgerPurgesTheArchiveOnlyOnceItHasTakenItOver(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c, n, tape := cluster.Client(), cluster.Nodes[0], vfs.NewMem()
	save(t, c, proposal(c, "north", forgotten))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
	require.NoError(t, err)
	kept, err := pack.ListArchive(t.Context(), archive)
	require.NoError(t, err)
	save(t, c, proposal(c, "north", forgotten))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	n.Wipe()
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	cluster.AwaitReady()
	remove(t, c, forgotten)
	awaitLog(cluster, n, "cannot purge")
	m := awaitArchiveProblem(t, cluster, "take-archive")
	require.NotEmpty(t, packtest.Stored{}.AddArchive(t, archive).Holding([]byte(forgotten)))

	_, err = pack.Claim{Turn: 2, History: m.History}.Make(t.Context(), archive)
	require.NoError(t, err)
	awaitPurge(t, cluster)
	require.NotEmpty(t, storedIn(t, cluster, archive).Holding([]byte(forgotten)), "the lost history's packs have it")
	strays, err := backup.DeleteStrays(t.Context(), cluster.NewClient(identity.Ledger), archive, m)
	require.NoError(t, err)
	for i := range strays {
		require.NotContains(t, kept, strays[i])
	}
	require.Empty(t, storedIn(t, cluster, archive).Holding([]byte(forgotten)))
}

func TestNoStrayIsDeletedThatARestoredLedgerMayMakeAgain(t *testing.T) {
	simtest.Test(t, testNoStrayIsDeletedThatARestoredLedgerMayMakeAgain)
}

func testNoStrayIsDeletedThatARestoredLedgerMayMakeAgain(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	n, tape := cluster.Nodes[0], vfs.NewMem()
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
	require.NoError(t, err)
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	n.Wipe()
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	cluster.AwaitReady()
	leader := awaitArchiveProblem(t, cluster, "take-archive")
	_, err = pack.Claim{Turn: 2, History: leader.History}.Make(t.Context(), archive)
	require.NoError(t, err)

	client := cluster.NewClient(identity.Ledger)
	strays, err := backup.Strays(t.Context(), client, archive)
	require.NoError(t, err)
	_, err = backup.DeleteStrays(t.Context(), client, archive, leader)
	require.ErrorIs(t, err, backup.ErrNotYetPacked)

	outgrow(t, cluster)
	deleted, err := backup.DeleteStrays(t.Context(), client, archive, leader)
	require.NoError(t, err)
	require.NotEmpty(t, deleted)
	require.Less(t, len(deleted), len(strays), "the ledger has made some of them again")
	require.Len(t, readAll(t, cluster.Client(), ledger.Query{Tenant: "south"}), 60)
}

func TestAPurgeEndsWhileArchivingIsBehind(t *testing.T) {
	simtest.Test(t, testAPurgeEndsWhileArchivingIsBehind)
}

func testAPurgeEndsWhileArchivingIsBehind(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	save(t, c, proposal(c, "north", forgotten))
	// Every request of the archive brings a pack's worth of verdicts, so there is always another to archive.
	archive.Fault.Store(new(func(ctx context.Context) error {
		p := proposal(c, "south", "filler")
		p.Body = make([]byte, 16<<10)
		_, _ = c.Save(ctx, p)
		return sleep.For(ctx, 50*time.Millisecond)
	}))
	outgrow(t, cluster)
	remove(t, c, forgotten)
	awaitPurge(t, cluster)
}

func TestNoPackIsCalledAStrayWhileAReplicaIsDown(t *testing.T) {
	simtest.Test(t, testNoPackIsCalledAStrayWhileAReplicaIsDown)
}

func testNoPackIsCalledAStrayWhileAReplicaIsDown(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 3, archive)
	cluster.Nodes[2].Stop()
	_, err := backup.Strays(patient(t), cluster.NewClient(identity.Ledger), archive)
	require.ErrorContains(t, err, "is down")
}

func TestReadsEndWhenTheirCallersLeaveAndHoldUpNoOtherTenant(t *testing.T) {
	simtest.Test(t, testReadsEndWhenTheirCallersLeaveAndHoldUpNoOtherTenant)
}

func testReadsEndWhenTheirCallersLeaveAndHoldUpNoOtherTenant(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	old := save(t, c, proposal(c, "north", "ann"))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	recent := save(t, c, proposal(c, "west", "bob"))
	var waiting, left atomic.Int64
	archive.Fault.Store(new(func(ctx context.Context) error {
		// A read has 8 s. The listing of the holder's versions has 4, and all else more.
		if end, _ := ctx.Deadline(); time.Until(end) > 8*time.Second || time.Until(end) <= 4*time.Second {
			return nil
		}
		waiting.Add(1)
		if <-ctx.Done(); errors.Is(ctx.Err(), context.Canceled) {
			left.Add(1)
		}
		return ctx.Err()
	}))
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	for range 20 {
		go c.Prove(ctx, ledger.ProofQuery{Tenant: "north", Size: 1, Seqs: []uint64{old.Seq}}) //nolint:errcheck // it is left
		go c.Find(ctx, old.ID)                                                                //nolint:errcheck // so is this
	}
	require.Eventually(t, func() bool { return waiting.Load() >= 8 }, time.Minute, time.Millisecond)
	page, err := c.Read(patient(t), ledger.Query{Tenant: "west"})
	require.NoError(t, err)
	found, _, err := c.Find(patient(t), recent.ID)
	require.NoError(t, err)
	require.Equal(t, []ledger.Saved{recent, recent}, append(page.Saved, found))
	leave()
	require.Eventually(t, func() bool { return left.Load() >= 8 && left.Load() == waiting.Load() }, ledgertest.Patience, time.Millisecond)
	archive.Fault.Store(nil)
	require.Equal(t, []ledger.Saved{old}, audit(t, c))
	require.NotContains(t, cluster.Nodes[0].Log(), "level=ERROR")
}

// A coordinator has up to 64 look-ups under way, and gives each 1.5 s. If they queued for nearly that long, all would be given up.
func TestACoordinatorsLookUpsInASlowArchiveEndInTime(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, old := packInASlowArchive(t, 25*time.Millisecond)
		require.EqualValues(t, 64*5, floodWithLookUps(t, c, old, 5))
	})
}

func TestLookUpsThatAreQuickEnoughAloneEndInTimeTogether(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, old := packInASlowArchive(t, 150*time.Millisecond)
		require.EqualValues(t, 64*5, floodWithLookUps(t, c, old, 5))
	})
}

// In a line that is served in order, each turn would go to a caller who is about to leave.
func TestAFloodOfSlowLookUpsGetsAsManyAnswersAsThereIsRoomFor(t *testing.T) {
	t.Parallel()
	answersEachSecond := func(t *testing.T, c *ledger.Client, old ledger.Saved) float64 {
		t.Helper()
		began := time.Now()
		return float64(floodWithLookUps(t, c, old, 8)) / time.Since(began).Seconds()
	}
	simtest.Run(t, "in the archive", func(t *testing.T) {
		c, old := packInASlowArchive(t, 125*time.Millisecond)
		require.Greater(t, answersEachSecond(t, c, old), 20.0, "16 places, and 625 ms for each")
	})
	simtest.Run(t, "on a full link", func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		large := proposal(cluster.Client(), "east", "ann")
		large.Body = make([]byte, 8000)
		old := save(t, cluster.Client(), large)
		link := crowdALink(t, cluster, readAPage)
		link.outlastLargePages()
		flooded := make(chan float64, 1)
		go func() { flooded <- answersEachSecond(t, cluster.NewClient(identity.Coordinator), old) }()
		for len(flooded) == 0 {
			link.saveBatch()
		}
		require.Greater(t, <-flooded, 7.0, "its share of the link carries twelve")
	})
}

func packInASlowArchive(t *testing.T, eachRequest time.Duration) (*ledger.Client, ledger.Saved) {
	t.Helper()
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	old := save(t, c, proposal(c, "north", "ann"))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	archive.Fault.Store(new(func(ctx context.Context) error { return sleep.For(ctx, eachRequest) }))
	return c, old
}

// floodWithLookUps makes them as a busy coordinator does, and returns how many were answered.
func floodWithLookUps(t *testing.T, c *ledger.Client, old ledger.Saved, rounds int) int64 {
	t.Helper()
	var answered atomic.Int64
	var callers sync.WaitGroup
	for range 64 {
		callers.Go(func() {
			for range rounds {
				if _, found, _ := c.Find(within(t, 1500*time.Millisecond), old.ID); found {
					answered.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return answered.Load()
}

package ledger_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// copyDisks copies the nodes' disks, and returns a function that starts them again from the copies.
func copyDisks(nodes ...*ledgertest.Node) (rollBack func()) {
	disks := make([]*vfs.MemFS, len(nodes))
	for i, n := range nodes {
		disks[i] = n.Snapshot(100)
	}
	return func() {
		ledgertest.PowerCut(0, nodes...)
		for i, n := range nodes {
			n.Disk = disks[i].CrashClone(vfs.CrashCloneCfg{})
			n.Start()
		}
	}
}

// copyMachines is copyDisks, and also puts back what the replicas note beside their credentials.
func copyMachines(nodes ...*ledgertest.Node) (rollBack func()) {
	notes := make([]*vfs.MemFS, len(nodes))
	for i, n := range nodes {
		notes[i] = n.Credentials.CrashClone(vfs.CrashCloneCfg{})
	}
	rollBackDisks := copyDisks(nodes...)
	return func() {
		ledgertest.PowerCut(0, nodes...)
		for i, n := range nodes {
			n.Credentials = notes[i].CrashClone(vfs.CrashCloneCfg{})
		}
		rollBackDisks()
	}
}

func TestReplicasRefuseTheirOldDataFoldersWithNoClientsHelp(t *testing.T) {
	simtest.Test(t, testReplicasRefuseTheirOldDataFoldersWithNoClientsHelp)
}

func testReplicasRefuseTheirOldDataFoldersWithNoClientsHelp(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		cluster := ledgertest.Start(t, replicas)
		rollBack := copyDisks(cluster.Nodes...)
		p := proposal(cluster.Client(), "north", "ann")
		first := save(t, cluster.Client(), p)
		save(t, cluster.Client(), proposal(cluster.Client(), "north", "bob")) // The note would supply a single write.
		cluster.Client().Close()
		bringBack := copyDisks(cluster.Nodes...)
		rollBack()
		newcomer := cluster.NewClient(identity.Coordinator)
		requireNoVerdict(t, newcomer, p)
		require.ErrorContains(t, cluster.Nodes[0].Ready(), "old data folders")

		bringBack()
		require.Equal(t, first.Chain, save(t, newcomer, p).Chain)
	}
}

// The replica that was cut off keeps running, and still counts the challenge's epoch.
func TestARollbackThatNobodyNoticesGivesNoSecondVerdict(t *testing.T) {
	simtest.Test(t, testARollbackThatNobodyNoticesGivesNoSecondVerdict)
}

func testARollbackThatNobodyNoticesGivesNoSecondVerdict(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	leader, followers := cluster.Roles()
	followers[0].Freeze()
	rollBack := copyMachines(leader, followers[1])
	p := proposal(cluster.Client(), "north", "ann")
	save(t, cluster.Client(), p)
	cluster.Client().Close()
	rollBack()
	followers[0].GiveAddress(followers[0]) // which drops what was on its way
	followers[0].Thaw()
	_, err := cluster.NewClient(identity.Coordinator).Save(patient(t), p)
	require.ErrorIs(t, err, ledger.ErrExpired)
}

func TestAReplicaWhoseFolderIsDeletedIsNoCopy(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	leader, followers := cluster.Roles()
	save(t, c, proposal(c, "north", "ann"))
	followers[0].Kill()
	segments, err := followers[1].Disk.List(ledgertest.Dir + "/log")
	require.NoError(t, err)
	for _, name := range segments {
		require.NoError(t, followers[1].Disk.RemoveAll(ledgertest.Dir+"/log/"+name))
	}
	requireNoVerdict(t, c, proposal(c, "north", "bob"))
	followers[0].Start()
	cluster.AwaitReady()

	require.NoError(t, leader.Disk.RemoveAll(ledgertest.Dir))
	cluster.Await(func() error {
		_, err := leader.Disk.Stat(ledgertest.Dir + "/log")
		return err
	})
	cluster.AwaitReady()
}

func requireRefusal(t *testing.T, c *ledger.Client, p ledger.Proposal) {
	t.Helper()
	for deadline := time.Now().Add(ledgertest.Patience); ; {
		second, err := c.Save(within(t, 200*time.Millisecond), p)
		require.ErrorIs(t, err, context.DeadlineExceeded, "the challenge got a second verdict, numbered %d", second.Seq)
		if strings.Contains(err.Error(), "rolled back") || time.Now().After(deadline) {
			require.Regexp(t, "rolled back.*take a backup and restore it", err.Error())
			break
		}
	}
	_, err := c.Changes(within(t, 200*time.Millisecond), 0, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a coordinator is ready while it can read the catalog")
}

func TestClientShunsARolledBackLedgerUntilItIsRestored(t *testing.T) {
	simtest.Test(t, testClientShunsARolledBackLedgerUntilItIsRestored)
}

func testClientShunsARolledBackLedgerUntilItIsRestored(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	writer, reader := cluster.Client(), cluster.NewClient(identity.Coordinator)
	// On its first membership, the old ledger would be shunned after the restore as one founded again.
	require.NoError(t, writer.AddMember(patient(t), "ledger-4", cluster.NewNode().Addr))
	rollBack, rollBackDisks := copyMachines(cluster.Nodes[:3]...), copyDisks(cluster.Nodes[:3]...)
	p := proposal(writer, "north", "ann")
	lost := save(t, writer, p)
	_, _, err := reader.Find(patient(t), p.ID)
	require.NoError(t, err)
	rollBack()
	requireRefusal(t, writer, p)
	requireRefusal(t, reader, p)

	tape, n := vfs.NewMem(), cluster.Nodes[0]
	_, err = backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	for _, each := range cluster.Nodes {
		each.Wipe()
	}
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	_, err = writer.Save(patient(t), p)
	require.ErrorIs(t, err, ledger.ErrExpired)
	p = proposal(writer, "north", "ann")
	require.Greater(t, save(t, writer, p).Seq, lost.Seq)

	rollBackDisks() // to the ledger that the restore replaced
	awaitProblem(cluster, n, "old data folders")
	requireNoVerdict(t, writer, p)
}

// The rolled-back ledger has an entry of the same index and the same term as the lost one.
func TestClientShunsARolledBackLedgerThatHasGrownSince(t *testing.T) {
	simtest.Test(t, testClientShunsARolledBackLedgerThatHasGrownSince)
}

func testClientShunsARolledBackLedgerThatHasGrownSince(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c := cluster.Client()
	rollBack := copyMachines(cluster.Nodes...)
	rollBack()
	cluster.AwaitReady()
	p := proposal(c, "north", "ann")
	save(t, c, p)
	c.Close() // While it is in reach, the ledger does not grow.
	rollBack()
	newcomer := cluster.NewClient(identity.Coordinator)
	for range 10 {
		save(t, newcomer, proposal(newcomer, "north", "bob"))
	}
	returned := cluster.NewClient(identity.Coordinator)
	returned.Require(c.Mark())
	requireRefusal(t, returned, p)
}

// One client's mark is older than the old disks, so it cannot tell by itself.
func TestALedgerThatLacksOneClientsMarkServesNobody(t *testing.T) {
	simtest.Test(t, testALedgerThatLacksOneClientsMarkServesNobody)
}

func testALedgerThatLacksOneClientsMarkServesNobody(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	writer, idle := cluster.Client(), cluster.NewClient(identity.Coordinator)
	_, err := idle.Changes(patient(t), 0, 0)
	require.NoError(t, err)
	rollBack := copyMachines(cluster.Nodes...)
	p := proposal(writer, "north", "ann")
	first := save(t, writer, p)
	bringBack := copyMachines(cluster.Nodes...)
	rollBack()
	requireRefusal(t, writer, p)
	writer.Close()
	for _, n := range cluster.Nodes {
		awaitProblem(cluster, n, "rolled back")
	}
	ledgertest.PowerCut(0, cluster.Nodes...)
	for _, n := range cluster.Nodes {
		n.Start()
	}
	requireRefusal(t, idle, p)
	taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), vfs.NewMem(), "/backup", nil, quietly)
	require.NoError(t, err)
	require.False(t, taken.Complete)

	bringBack()
	require.Equal(t, first.Chain, save(t, idle, p).Chain)
}

// The client that knows of the verdict makes no request after the rollback. It has only told its marks.
func TestANewLeaderHonoursTheMarksThatItWasToldBeforeItServes(t *testing.T) {
	simtest.Test(t, testANewLeaderHonoursTheMarksThatItWasToldBeforeItServes)
}

func testANewLeaderHonoursTheMarksThatItWasToldBeforeItServes(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	writer, n := cluster.Client(), cluster.Nodes[0]
	rollBack := copyMachines(n)
	p := proposal(writer, "north", "ann")
	save(t, writer, p)
	writer.Close()
	rollBack()
	idle := cluster.NewClient(identity.Coordinator)
	require.NoError(t, idle.TellMarksOf(patient(t), writer, n.Name))
	requireRefusal(t, idle, p)
}

func TestAReplicaThatHasJustStartedServesNobodyUntilAllCouldTellTheirMarks(t *testing.T) {
	simtest.Test(t, testAReplicaThatHasJustStartedServesNobodyUntilAllCouldTellTheirMarks)
}

func testAReplicaThatHasJustStartedServesNobodyUntilAllCouldTellTheirMarks(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	n := cluster.Nodes[0]
	save(t, cluster.Client(), proposal(cluster.Client(), "north", "ann"))
	n.Stop()
	n.Settle = time.Second
	began := time.Now()
	n.Start()
	_, err := cluster.NewClient(identity.Ledger).Applied(patient(t))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(began), n.Settle)
}

func TestASlowStartLeavesTheWholeTimeForMarks(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 1)
	n := cluster.Nodes[0]
	save(t, cluster.Client(), proposal(cluster.Client(), "north", "ann"))
	n.Stop()
	n.Settle = time.Second
	opened := make(chan time.Time, 1)
	stall := sync.OnceFunc(func() {
		time.Sleep(n.Settle)
		opened <- time.Now()
	})
	n.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "/log/") {
			stall()
		}
		return nil
	})))
	n.Start()
	_, err := cluster.NewClient(identity.Ledger).Applied(patient(t))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(<-opened), n.Settle)
}

// keeping returns a new client that keeps its marks on the disk.
func keeping(t *testing.T, cluster *ledgertest.Cluster, disk vfs.FS) *ledger.Client {
	t.Helper()
	c := cluster.NewClient(identity.Coordinator)
	stop, err := c.KeepMarks(disk, "/"+ledger.MarksFile, slog.Default())
	require.NoError(t, err)
	t.Cleanup(stop)
	return c
}

func TestAClientsMarksOutlastAPowerCut(t *testing.T) {
	simtest.Test(t, testAClientsMarksOutlastAPowerCut)
}

func testAClientsMarksOutlastAPowerCut(t *testing.T) {
	cluster, disk := ledgertest.Start(t, 1), vfs.NewCrashableMem()
	cluster.Client().Close()
	c, rollBack := keeping(t, cluster, disk), copyMachines(cluster.Nodes...)
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	p := proposal(c, "north", "ann")
	save(t, c, p)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	c.Close()
	rollBack()
	requireRefusal(t, keeping(t, cluster, disk), p)
}

// The survivor dies before it learns that the verdict is committed, and the client's marks go on past its log.
func TestARestoreKeepsTheLastVerdictOfASurvivorThatIsBehind(t *testing.T) {
	simtest.Test(t, testARestoreKeepsTheLastVerdictOfASurvivorThatIsBehind)
}

func testARestoreKeepsTheLastVerdictOfASurvivorThatIsBehind(t *testing.T) {
	cluster, disk := ledgertest.Start(t, 3), vfs.NewCrashableMem()
	c := keeping(t, cluster, disk)
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	leader, followers := cluster.Roles()
	survivor := followers[0]
	followers[1].Freeze()
	returned := save(t, c, proposal(c, "north", "ann"))
	survivor.Kill()
	survivor.ForgetCommit() // so that only the mark shows it
	followers[1].Thaw()
	save(t, c, proposal(c, "south", "bob"))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	c.Close()
	cluster.Client().Close()
	leader.Wipe()
	followers[1].Wipe()

	survivor.Start()
	c, tape := keeping(t, cluster, disk), vfs.NewMem()
	taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	require.Zero(t, taken.Unconfirmed)
	survivor.Wipe()
	_, err = restore(t, tape, survivor)
	require.NoError(t, err)
	survivor.Start()
	require.Equal(t, []ledger.Saved{returned}, readAll(t, c, ledger.Query{Tenant: "north"}))
}

func TestClientAcceptsOnlyTheLossThatAnOperatorForced(t *testing.T) {
	simtest.Test(t, testClientAcceptsOnlyTheLossThatAnOperatorForced)
}

func testClientAcceptsOnlyTheLossThatAnOperatorForced(t *testing.T) {
	cluster, a, b, dead := forcedLoss(t, func(cluster *ledgertest.Cluster) {
		save(t, cluster.Client(), proposal(cluster.Client(), "north", "ann"))
	})
	c := cluster.Client()
	wipeAndStart(dead)
	cluster.AwaitReady()
	rollBack := copyMachines(a, b, dead)
	p := proposal(c, "north", "bob")
	save(t, c, p)
	rollBack()
	requireRefusal(t, c, p)
}

func TestNewClientShunsALedgerThatLacksAnothersMark(t *testing.T) {
	simtest.Test(t, testNewClientShunsALedgerThatLacksAnothersMark)
}

func testNewClientShunsALedgerThatLacksAnothersMark(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	writer := cluster.Client()
	rollBack, early := copyMachines(cluster.Nodes...), writer.Mark()
	p := proposal(writer, "north", "ann")
	save(t, writer, p)
	writer.Close() // or it would tell its mark itself
	rollBack()
	newcomer := cluster.NewClient(identity.Coordinator)
	require.Nil(t, newcomer.Mark())
	newcomer.Require(early)
	save(t, newcomer, proposal(newcomer, "north", "bob"))
	newcomer.Require(writer.Mark())
	requireRefusal(t, newcomer, p)
}

// The client takes up a mark after the election, as from its disk, and makes no request.
func TestAClientThatIsStartingTellsTheLeaderItsMarks(t *testing.T) {
	simtest.Test(t, testAClientThatIsStartingTellsTheLeaderItsMarks)
}

func testAClientThatIsStartingTellsTheLeaderItsMarks(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	writer := cluster.Client()
	rollBack := copyMachines(cluster.Nodes...)
	save(t, writer, proposal(writer, "north", "ann"))
	mark := writer.Mark()
	writer.Close()
	rollBack()
	other := cluster.NewClient(identity.Coordinator)
	_, err := other.Head(patient(t), "north")
	require.NoError(t, err)

	cluster.NewClient(identity.Coordinator).Require(mark)
	require.Eventually(t, func() bool {
		_, err := other.Head(within(t, 200*time.Millisecond), "north")
		return errors.Is(err, rpc.ErrRolledBack)
	}, ledgertest.Patience, 10*time.Millisecond)
}

func TestAReplicaThatRanOnAfterARollbackReplacesNothingOnTheNewerDisks(t *testing.T) {
	simtest.Test(t, testAReplicaThatRanOnAfterARollbackReplacesNothingOnTheNewerDisks)
}

func testAReplicaThatRanOnAfterARollbackReplacesNothingOnTheNewerDisks(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	writer, newer, third := cluster.Client(), cluster.Nodes[:2], cluster.Nodes[2]
	third.Kill()
	save(t, writer, proposal(writer, "north", "bob"))
	rollBack, p := copyMachines(newer...), proposal(writer, "north", "ann")
	first := save(t, writer, p)
	bringBack := copyMachines(newer...)
	rollBack()
	third.Start()
	requireRefusal(t, writer, p)
	awaitProblem(cluster, third, "rolled back")
	writer.Close()
	third.Kill()

	bringBack()
	third.Start()
	awaitProblem(cluster, newer[0], "no newer disk")
	third.Kill()
	third.Disk = vfs.NewCrashableMem()
	third.Start()
	saved, found, err := cluster.NewClient(identity.Coordinator).Find(patient(t), p.ID)
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, first.Chain, saved.Chain)
}

func TestAReplicaRefusesAnotherLedgersDataFolder(t *testing.T) {
	simtest.Test(t, testAReplicaRefusesAnotherLedgersDataFolder)
}

func testAReplicaRefusesAnotherLedgersDataFolder(t *testing.T) {
	other, tape := ledgertest.Start(t, 1), vfs.NewMem()
	save(t, other.Client(), proposal(other.Client(), "north", "ann"))
	_, err := backup.Take(t.Context(), other.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	foreign := other.Nodes[0]
	foreign.Wipe()
	_, err = restore(t, tape, foreign) // so that its history is the later
	require.NoError(t, err)

	cluster := ledgertest.Start(t, 3)
	time.Sleep(5 * time.Second)
	n := cluster.Followers()[0]
	n.Stop()
	own := n.Disk
	for _, disk := range []*vfs.MemFS{foreign.Disk, own} {
		n.Disk = disk
		n.Start()
		time.Sleep(5 * time.Second)
		require.Equal(t, disk == own, n.Ready() == nil)
		n.Stop()
	}
	require.Contains(t, n.Log(), "is of another ledger than")
	save(t, cluster.Client(), proposal(cluster.Client(), "north", "bob"))
}

func TestMarksThatNameNoCellAreRefusedOnceTheyMust(t *testing.T) {
	t.Parallel()
	id := new(identity.Identity)
	require.NoError(t, ledger.ReadOwner(new(codec.NewReader(nil)), id))
	id.Version.Hear(version.V2)
	require.NoError(t, ledger.ReadOwner(new(codec.NewReader(nil)), id), "it has only just heard")
	id.SavedVersion = version.V2
	require.ErrorIs(t, ledger.ReadOwner(new(codec.NewReader(nil)), id), ledger.ErrForeignMarks)
}

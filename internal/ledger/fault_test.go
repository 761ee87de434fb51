package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestLeaderFails(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	l := startLoad(t, cluster)
	for _, fault := range [][2]func(*ledgertest.Node){
		{(*ledgertest.Node).Kill, (*ledgertest.Node).Start},
		{(*ledgertest.Node).Freeze, (*ledgertest.Node).Thaw},
		{(*ledgertest.Node).Stop, (*ledgertest.Node).Start},
		{(*ledgertest.Node).Wipe, (*ledgertest.Node).Start},
	} {
		leader := cluster.Leader()
		fault[0](leader)
		l.progress()
		fault[1](leader)
		cluster.AwaitReady()
	}
	l.check()
}

func TestOldDiskWaitsForTheOnlyOtherCopy(t *testing.T) {
	simtest.Test(t, testOldDiskWaitsForTheOnlyOtherCopy)
}

func testOldDiskWaitsForTheOnlyOtherCopy(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	leader, followers := cluster.Roles()
	old := followers[0].Snapshot(100)
	followers[1].Freeze()
	l := startLoad(t, cluster)
	ledgertest.PowerCut(100, leader, followers[0])
	followers[0].Disk = old
	followers[0].Start()
	followers[1].Thaw()

	awaitProblem(cluster, followers[0], "waiting to hear from "+leader.Name)
	_, err := cluster.Client().Head(within(t, time.Second), "north")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	leader.Start()
	l.check()
}

func TestForceRecovery(t *testing.T) { simtest.Test(t, testForceRecovery) }

func testForceRecovery(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	l := startLoad(t, cluster)
	dead, restarted := cluster.Nodes[0], cluster.Nodes[1]
	dead.Kill()
	restarted.Kill()
	restarted.Start()
	awaitProblem(cluster, restarted, "waiting to hear from "+dead.Name)
	operator := cluster.NewClient(identity.Ledger)
	cluster.Await(func() error { return operator.ForceRecovery(patient(t), []string{restarted.Name}, nil) })
	l.check()
}

func TestPowerLossOnEveryReplica(t *testing.T) { simtest.Test(t, testPowerLossOnEveryReplica) }

func testPowerLossOnEveryReplica(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		cluster := ledgertest.Start(t, replicas)
		l := startLoad(t, cluster)
		for _, unsynced := range []int{0, 50, 0} {
			ledgertest.PowerCut(unsynced, cluster.Nodes...)
			for _, n := range cluster.Nodes {
				n.Start()
			}
			l.progress()
		}
		l.check()
	}
}

func TestFailingDisks(t *testing.T) {
	t.Parallel()
	for name, fails := range map[string]func(errorfs.Op) bool{
		"no space left": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt },
		"input/output":  func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, 3)
			l := startLoad(t, cluster)
			open := proposal(cluster.Client(), "south", "bob")
			fault := errorfs.InjectorFunc(func(op errorfs.Op) error {
				switch {
				case !fails(op):
					return nil
				case name == "no space left":
					return syscall.ENOSPC
				}
				return syscall.EIO
			})
			leader := cluster.Leader()
			leader.Fault.Store(&fault)
			awaitLog(cluster, leader, name)
			l.progress()

			for _, n := range cluster.Nodes {
				n.Fault.Store(&fault)
			}
			_, err := cluster.Client().Save(within(t, time.Second), proposal(cluster.Client(), "south", "ann"))
			require.ErrorIs(t, err, context.DeadlineExceeded)
			awaitProblem(cluster, leader, name)
			for _, n := range cluster.Nodes {
				n.Fault.Store(nil)
			}
			_, err = cluster.Client().Save(patient(t), open)
			require.NoError(t, err, "no process has started, so the epoch goes on")
			l.check()
		})
	}
}

func TestNearlyFullDiskStopsOnlyItsReplica(t *testing.T) {
	simtest.Test(t, testNearlyFullDiskStopsOnlyItsReplica)
}

func testNearlyFullDiskStopsOnlyItsReplica(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	l := startLoad(t, cluster)
	leader := cluster.Leader()
	leader.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 40})
	awaitProblem(cluster, leader, "the disk is full")
	l.progress()
	leader.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 40})
	l.check()
}

// damage flips a bit wherever the text is in the files of a folder, and returns how many it flipped.
func damage(t *testing.T, disk *vfs.MemFS, dir string, text []byte) (flipped int) {
	t.Helper()
	names, err := disk.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if at := bytes.Index(content, text); at >= 0 {
			_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(at))
			flipped++
		}
		require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
	return flipped
}

func TestDamagedLogIsRepairedAndNeverServed(t *testing.T) {
	simtest.Test(t, testDamagedLogIsRepairedAndNeverServed)
}

func testDamagedLogIsRepairedAndNeverServed(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	repairable, lost := save(t, c, proposal(c, "north", "ann")), save(t, c, proposal(c, "north", "bob"))
	startLoad(t, cluster).check()
	leader := cluster.Leader()
	require.Equal(t, 1, damage(t, leader.Disk, ledgertest.Dir+"/log", repairable.Body))
	cluster.Await(func() error {
		found, _, err := c.Find(patient(t), repairable.ID)
		require.True(t, err != nil || bytes.Equal(repairable.Body, found.Body))
		return err
	})
	require.Contains(t, leader.Log(), "repaired a damaged entry")

	for _, n := range cluster.Followers() {
		n.Kill()
	}
	require.Equal(t, 1, damage(t, leader.Disk, ledgertest.Dir+"/log", lost.Body))
	_, _, err := c.Find(within(t, time.Second), lost.ID)
	require.Error(t, err)
}

func TestDamageOnAStoppedReplica(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"/log", "/index"} {
		simtest.Run(t, dir, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.Client()
			saved := save(t, c, proposal(c, "north", "ann"))
			l := startLoad(t, cluster)
			victim := cluster.Leader()
			victim.Stop()
			require.Positive(t, damage(t, victim.Disk, ledgertest.Dir+dir, map[string][]byte{"/log": saved.Body, "/index": saved.Chain[:]}[dir]))
			victim.Start()
			cluster.AwaitReady()
			// Make it lead, and feed an empty replica.
			for cluster.Leader() != victim {
				leader := cluster.Leader()
				leader.Wipe()
				leader.Start()
				cluster.AwaitReady()
			}
			follower := cluster.Followers()[0]
			follower.Wipe()
			follower.Start()
			l.check()
			require.Equal(t, saved, audit(t, c)[0])
			require.Contains(t, victim.Log(), "damaged")
		})
	}
}

func TestSoleReplicaDoesNotGoOnWithoutADamagedEntry(t *testing.T) {
	simtest.Test(t, testSoleReplicaDoesNotGoOnWithoutADamagedEntry)
}

func testSoleReplicaDoesNotGoOnWithoutADamagedEntry(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c, n := cluster.Client(), cluster.Nodes[0]
	saved := save(t, c, proposal(c, "north", "ann"))
	n.Stop()
	require.Equal(t, 1, damage(t, n.Disk, ledgertest.Dir+"/log", saved.Body))
	n.Start()
	awaitProblem(cluster, n, "restore a backup")
}

func TestReplaceEveryReplicaUnderLoad(t *testing.T) {
	simtest.Test(t, testReplaceEveryReplicaUnderLoad)
}

func testReplaceEveryReplicaUnderLoad(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	l := startLoad(t, cluster)
	cluster.Nodes[0].Kill()
	require.ErrorIs(t, c.RemoveMember(patient(t), "ledger-2"), ledger.ErrInvalid, "it would leave one of two")
	require.ErrorIs(t, c.RemoveMember(patient(t), "ledger-9"), ledger.ErrInvalid)
	require.ErrorIs(t, c.AddMember(patient(t), "ledger-9", "no port"), ledger.ErrInvalid)
	for _, old := range cluster.Nodes[:3] {
		n := cluster.NewNode()
		n.Start()
		require.NoError(t, c.AddMember(patient(t), n.Name, n.Addr))
		awaitVote(t, cluster, n)
		cluster.Await(func() error { return c.RemoveMember(patient(t), old.Name) })
		old.Kill()
		l.progress()
	}
	ledgertest.PowerCut(0, cluster.Nodes[3:]...)
	for _, n := range cluster.Nodes[3:] {
		n.Start()
	}
	l.check()
}

func TestOneSteppedClockMovesNothing(t *testing.T) { simtest.Test(t, testOneSteppedClockMovesNothing) }

func testOneSteppedClockMovesNothing(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	expired := proposal(c, "north", "ann")
	expired.ExpiresMs = c.NowMs() - 1
	for _, step := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		leader := cluster.Leader()
		leader.StepClock(step)
		ledgertest.PowerCut(0, cluster.Nodes...)
		for _, n := range cluster.Nodes {
			n.Start()
		}
		cluster.AwaitReady()
		_, err := c.Save(patient(t), expired)
		require.ErrorIs(t, err, ledger.ErrExpired)
		require.InDelta(t, time.Now().UnixMilli(), save(t, c, proposal(c, "north", "ann")).TimeMs, 60_000)
		require.InDelta(t, time.Now().UnixMilli(), c.NowMs(), 60_000)
		leader.StepClock(0)
	}
}

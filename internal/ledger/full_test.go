package ledger_test

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func setFree(free uint64, nodes ...*ledgertest.Node) {
	for _, n := range nodes {
		n.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 1 << 40})
	}
}

func TestFullDisksStopOnlyWrites(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(*ledgertest.Cluster) []*ledgertest.Node{
		"every disk":         func(c *ledgertest.Cluster) []*ledgertest.Node { return c.Nodes },
		"all but the leader": (*ledgertest.Cluster).Followers,
	} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.Client()
			saved := save(t, c, proposal(c, "north", "ann"))
			full := fill(cluster)
			setFree(1<<20, full...)
			for _, n := range full {
				awaitProblem(cluster, n, "the disk is full")
			}
			readsGoOn := func() {
				require.Equal(t, []ledger.Saved{saved}, audit(t, c))
				head, err := c.Head(patient(t), "north")
				require.NoError(t, err)
				require.Equal(t, saved.Seq, head.Seq)
				_, err = c.Changes(patient(t), 0, 0)
				require.NoError(t, err)
				taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), vfs.NewMem(), "/backup", nil, quietly)
				require.NoError(t, err)
				require.True(t, taken.Complete)
			}
			// By the end of this wait the ledger's time is old, and a head would ask to write it.
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			_, err := c.Save(ctx, proposal(c, "north", "bob"))
			require.Error(t, err)
			readsGoOn()
			if leader := cluster.Leader(); slices.Contains(full, leader) {
				leader.Stop()
				leader.Start()
				readsGoOn()
			}
			setFree(1<<30, full...)
			require.Greater(t, save(t, c, proposal(c, "north", "cy")).Seq, saved.Seq)
		})
	}
}

func TestReadsGoOnWhenALeaderWithAVerdictThatFullDisksRefusedIsElectedAgain(t *testing.T) {
	simtest.Test(t, testReadsGoOnWhenALeaderWithAVerdictThatFullDisksRefusedIsElectedAgain)
}

func testReadsGoOnWhenALeaderWithAVerdictThatFullDisksRefusedIsElectedAgain(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	saved := save(t, c, proposal(c, "north", "ann"))
	_, followers := cluster.Roles()
	setFree(20<<20, followers...)
	for _, n := range followers {
		awaitProblem(cluster, n, "the disk is full")
	}
	_, err := c.Save(within(t, 1500*time.Millisecond), proposal(c, "north", "bob"))
	require.Error(t, err)
	for _, n := range followers {
		n.Stop()
	}
	for _, n := range followers {
		n.Start()
	}
	_, found, err := c.Find(patient(t), saved.ID)
	require.True(t, found, err)
	_, err = c.Head(patient(t), "north")
	require.NoError(t, err)
}

func TestASoleReplicaWithAFullDiskGivesUpItsBallastAndSavesNothing(t *testing.T) {
	simtest.Test(t, testASoleReplicaWithAFullDiskGivesUpItsBallastAndSavesNothing)
}

func testASoleReplicaWithAFullDiskGivesUpItsBallastAndSavesNothing(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c, n := cluster.Client(), cluster.Nodes[0]
	for _, free := range []uint64{1 << 30, 1} {
		setFree(free, n)
		require.Eventually(t, func() bool {
			_, err := n.Disk.Stat(ledgertest.Dir + "/ballast")
			return (err == nil) == (free > 1)
		}, ledgertest.Patience, 10*time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.Save(ctx, proposal(c, "north", "ann"))
	require.Error(t, err)
	require.Empty(t, audit(t, c))

	_, err = n.Disk.Stat(ledgertest.Dir + "/ballast-start")
	require.NoError(t, err, "what took the first ballast's space would have taken this too")
	n.Stop()
	n.Start()
	require.Empty(t, audit(t, c))
	_, err = n.Disk.Stat(ledgertest.Dir + "/ballast-start")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

// A copy of a ballast file has its name, and none of its space.
func TestACopiedDataFolderGetsItsReserveBack(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.New(t, 1)
	n := cluster.Nodes[0]
	require.NoError(t, disklog.MakeDir(n.Disk, ledgertest.Dir))
	for _, name := range []string{"/ballast", "/ballast-start"} {
		require.NoError(t, disklog.WriteFile(n.Disk, ledgertest.Dir+name, nil))
	}
	var reserved atomic.Int32
	n.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate && strings.Contains(op.Path, "ballast") {
			reserved.Add(1)
		}
		return nil
	})))
	setFree(1<<30, n)
	n.Start()
	cluster.AwaitReady()
	require.EqualValues(t, 2, reserved.Load())
}

func TestAReplicaThatCannotWriteToItsCredentialsSaysSo(t *testing.T) {
	simtest.Test(t, testAReplicaThatCannotWriteToItsCredentialsSaysSo)
}

func testAReplicaThatCannotWriteToItsCredentialsSaysSo(t *testing.T) {
	cluster := ledgertest.New(t, 1)
	n := cluster.Nodes[0]
	n.ReadOnlyCredentials.Store(true)
	n.Start()
	require.Eventually(t, func() bool { return strings.Contains(n.Log(), "until it can write to its credentials folder") }, ledgertest.Patience, 10*time.Millisecond)
	awaitProblem(cluster, n, "the credentials folder must be")
	require.NotContains(t, n.Log(), "its data folder")
}

func TestACoordinatorThatStartsBesideFullFollowersCanRead(t *testing.T) {
	t.Parallel()
	for name, inFlight := range map[string]bool{"a check came later": false, "a verdict was on its way": true} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.Client()
			saved := save(t, c, proposal(c, "north", "ann"))
			setFree(20<<20, cluster.Followers()...)
			if !inFlight {
				time.Sleep(time.Second)
			}
			for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
				_, err = c.Save(within(t, time.Second), proposal(c, "north", "bob"))
			}
			_, found, err := keeping(t, cluster, vfs.NewMem()).Find(patient(t), saved.ID)
			require.True(t, found, err)
			_, err = c.Save(within(t, 5*time.Second), proposal(c, "north", "cy"))
			require.Error(t, err, "the log must not grow")
		})
	}
}

func TestFullDisksTakeTheEntryThatAnOperatorsReadNeeds(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		setFree(200<<20, cluster.Nodes...)
		for _, n := range cluster.Nodes {
			awaitProblem(cluster, n, "the disk is full")
		}
		_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "reading/north/1", Value: []byte{1}}}})
		require.NoError(t, err)
		_, err = c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "tenant/south", Value: []byte{1}}}})
		require.Error(t, err)
	})
}

func TestAReplicaThatReturnsMakesAMajorityBesideAFullDisk(t *testing.T) {
	t.Parallel()
	for name, fillsFirst := range map[string]bool{"it filled first": true, "it filled meanwhile": false} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.Client()
			_, followers := cluster.Roles()
			full, absent := followers[0], followers[1]
			fill := func() {
				setFree(1<<20, full)
				awaitProblem(cluster, full, "the disk is full")
			}
			if fillsFirst {
				fill()
			}
			save(t, c, proposal(c, "north", "ann"))
			absent.Kill()
			time.Sleep(6 * time.Second)
			fill()
			time.Sleep(time.Second)
			_, err := c.Save(within(t, time.Second), proposal(c, "north", "bob"))
			require.Error(t, err)
			absent.Start()
			_, err = c.Save(within(t, 10*time.Second), proposal(c, "north", "cy"))
			require.NoError(t, err)
		})
	}
}

// A follower can also take no entry and not say why, as in the moment before it finds that its disk is full.
func TestAStalledSaveHoldsUpNoRead(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		saved := save(t, c, proposal(c, "north", "ann"))
		time.Sleep(100 * time.Millisecond) // for the last follower
		for _, n := range cluster.Followers() {
			slowSyncs(n, 10*time.Second)
		}
		_, err := c.Save(within(t, 1500*time.Millisecond), proposal(c, "north", "bob"))
		require.Error(t, err)
		head, err := c.Head(within(t, 5*time.Second), "north")
		require.NoError(t, err)
		require.Equal(t, saved.Seq, head.Seq)
	})
}

// The last follower with room is lost while the leader waits for it, so it never says what it had written.
func TestReadsGoOnBesideAFullDiskWhenTheOtherFollowerDies(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		_, followers := cluster.Roles()
		setFree(1<<20, followers[0])
		awaitProblem(cluster, followers[0], "the disk is full")
		saved := save(t, c, proposal(c, "north", "ann"))
		time.Sleep(100 * time.Millisecond) // for the full one's note
		followers[1].Kill()
		_, err := c.Save(within(t, 1500*time.Millisecond), proposal(c, "north", "bob"))
		require.Error(t, err)
		_, err = c.Changes(within(t, 20*time.Second), 0, 0)
		require.NoError(t, err)
		_, found, err := c.Find(within(t, 20*time.Second), saved.ID)
		require.True(t, found, err)
	})
}

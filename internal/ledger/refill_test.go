package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/store"
)

func asideIn(t *testing.T, n *ledgertest.Node) bool {
	t.Helper()
	names, err := n.Disk.List(ledgertest.Dir)
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".aside") })
}

func spoilSnapshot(n *ledgertest.Node) error {
	return disklog.WriteFile(n.Disk, ledgertest.Dir+"/"+store.SnapshotFile, []byte("spoilt"))
}

func TestAFolderThatIsBeyondRepairIsFilledAgain(t *testing.T) {
	simtest.Test(t, testAFolderThatIsBeyondRepairIsFilledAgain)
}

func testAFolderThatIsBeyondRepairIsFilledAgain(t *testing.T) {
	cluster := startPacking(t, 3, nil)
	c, victim := cluster.Client(), cluster.Nodes[0]
	saved := save(t, c, proposal(c, "north", "ann"))
	outgrow(t, cluster)
	for _, harm := range []func(*ledgertest.Node) error{func(n *ledgertest.Node) error {
		snap, err := store.ReadSnapshot(n.Disk, ledgertest.Dir)
		require.NoError(t, err)
		return errors.Join(n.Disk.RemoveAll(ledgertest.Dir+"/index"), n.Disk.Remove(fmt.Sprintf("%s/log/%010d.log", ledgertest.Dir, snap.Start.Segment)))
	}, spoilSnapshot} {
		victim.Stop()
		require.NoError(t, harm(victim))
		victim.Start()
		cluster.AwaitReady()
		require.Eventually(t, func() bool { return !asideIn(t, victim) }, ledgertest.Patience, ledgertest.Patience/1000)
	}
	require.Equal(t, 2, strings.Count(victim.Log(), "moved the damaged files aside"))
	require.Equal(t, saved, audit(t, c)[0])
}

func TestAReplicaPacksAgainAfterItsRowsWereDamaged(t *testing.T) {
	simtest.Test(t, testAReplicaPacksAgainAfterItsRowsWereDamaged)
}

func testAReplicaPacksAgainAfterItsRowsWereDamaged(t *testing.T) {
	cluster := startPacking(t, 3, nil)
	c, victim := cluster.Client(), cluster.Nodes[0]
	put := func(key string) {
		_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: key, Value: []byte("value")}}})
		require.NoError(t, err)
	}
	put("tenant/north")
	outgrow(t, cluster)
	names, err := victim.Disk.List(ledgertest.Dir + "/rows")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.NoError(t, disklog.WriteFile(victim.Disk, ledgertest.Dir+"/rows/"+name, []byte("spoilt")))
	}
	put("tenant/south")
	outgrow(t, cluster)
	snap, err := store.ReadSnapshot(victim.Disk, ledgertest.Dir)
	require.NoError(t, err)
	require.NoError(t, snap.CheckRows())
}

func TestNothingIsMovedAsideWhileMostFoldersAreBeyondRepair(t *testing.T) {
	simtest.Test(t, testNothingIsMovedAsideWhileMostFoldersAreBeyondRepair)
}

func testNothingIsMovedAsideWhileMostFoldersAreBeyondRepair(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	for _, n := range cluster.Nodes[:2] {
		n.Stop()
	}
	for _, n := range cluster.Nodes[:2] {
		require.NoError(t, spoilSnapshot(n))
		n.Start()
	}
	requireNoVerdict(t, cluster.Client(), proposal(cluster.Client(), "north", "ann"))
	for _, n := range cluster.Nodes[:2] {
		awaitProblem(cluster, n, "otherwise restore a backup")
		require.False(t, asideIn(t, n))
	}
}

func TestTwoOfFiveWithDamageThatNoCopyFillsStopNothing(t *testing.T) {
	simtest.Test(t, testTwoOfFiveWithDamageThatNoCopyFillsStopNothing)
}

func testTwoOfFiveWithDamageThatNoCopyFillsStopNothing(t *testing.T) {
	cluster := ledgertest.Start(t, 5)
	c := cluster.Client()
	saved := save(t, c, proposal(c, "north", "ann"))
	ledgertest.PowerCut(100, cluster.Nodes...)
	for i, n := range cluster.Nodes {
		if i < 2 {
			require.Positive(t, damage(t, n.Disk, ledgertest.Dir+"/log", []byte("rclog")))
		}
		n.Start()
	}
	cluster.AwaitReady()
	require.Equal(t, saved, audit(t, c)[0])
}

// A disk maps a bad sector anew when it is written.
func TestAnEntryThatCannotBeReadIsRepairedWithNoElection(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	saved := save(t, c, proposal(c, "north", "ann"))
	startLoad(t, cluster).check()
	leader := cluster.Leader()
	leader.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.HasSuffix(op.Path, "0000000001.log"):
		case op.Kind == errorfs.OpFileReadAt:
			return syscall.EIO
		case op.Kind == errorfs.OpOpen || op.Kind.ReadOrWrite() == errorfs.OpIsRead:
		default:
			leader.Fault.Store(nil)
		}
		return nil
	})))
	found, _, err := c.Find(patient(t), saved.ID)
	require.NoError(t, err)
	require.Equal(t, saved.Body, found.Body)
	require.Contains(t, leader.Log(), "repaired a damaged entry")
	require.NotContains(t, leader.Log(), "takes no part until its data folder")
}

// A pack that changes nothing in the catalog reads none of its rows, so only the writing of the snapshot misses them.
func TestAReplicaKeepsItsPartAndPacksAgainAfterItsRowsWereDeleted(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := startPacking(t, 3, nil)
		victim := cluster.Nodes[0]
		_, err := cluster.Client().Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "tenant/north", Value: []byte("value")}}})
		require.NoError(t, err)
		outgrow(t, cluster)
		require.NoError(t, victim.Disk.RemoveAll(ledgertest.Dir+"/rows"))
		outgrow(t, cluster)
		snap, err := store.ReadSnapshot(victim.Disk, ledgertest.Dir)
		require.NoError(t, err)
		require.NoError(t, snap.CheckRows())
		require.NotContains(t, victim.Log(), "takes no part")
	})
}

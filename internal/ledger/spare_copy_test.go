package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// callOnSpare returns a spare that has copied a verdict of the subject forgotten, and has then crashed.
func callOnSpare(t *testing.T, cluster *ledgertest.Cluster) *ledgertest.Node {
	t.Helper()
	c, spare := cluster.Client(), cluster.NewSpare()
	spare.Start()
	save(t, c, proposal(c, "north", forgotten))
	require.NoError(t, c.AddMember(patient(t), spare.Name, spare.Addr))
	time.Sleep(mostLost)
	require.False(t, c.StoresNothing(patient(t), spare.Name))
	spare.Kill()
	require.NotEmpty(t, filesWithForgotten(t, spare))
	return spare
}

func filesWithForgotten(t *testing.T, n *ledgertest.Node) []string {
	t.Helper()
	return packtest.Stored{}.AddFolder(t, n.Snapshot(100), ledgertest.Dir).Holding([]byte(forgotten))
}

func TestASpareThatIsStoodDownDeletesItsCopy(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c, spare := cluster.Client(), callOnSpare(t, cluster)
		for range 2 {
			require.NoError(t, c.RemoveMember(patient(t), spare.Name))
			if !spare.Running() {
				spare.Start()
			}
			time.Sleep(mostLost)
			require.Empty(t, filesWithForgotten(t, spare))
			require.True(t, cluster.NewClient(identity.Coordinator).StoresNothing(patient(t), spare.Name))

			require.NoError(t, c.AddMember(patient(t), spare.Name, spare.Addr))
			time.Sleep(mostLost)
			require.NoError(t, spare.Ready())
			require.NotEmpty(t, filesWithForgotten(t, spare), "it can be called on again")
			require.False(t, c.StoresNothing(patient(t), spare.Name))
		}
	})
}

func TestASpareDeletesItsCopyUnderALeaderThatJoinedAfterIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c, spare := cluster.Client(), callOnSpare(t, cluster)
		require.NoError(t, c.RemoveMember(patient(t), spare.Name))
		second := cluster.NewSpare()
		second.Start()
		require.NoError(t, c.AddMember(patient(t), second.Name, second.Addr))
		time.Sleep(mostLost)
		require.NoError(t, cluster.NewClient(identity.Ledger).Prefer(patient(t), second.Name))
		time.Sleep(2 * mostLost)
		require.Equal(t, second.Name, cluster.Leader().Name)

		spare.Start()
		time.Sleep(mostLost)
		require.Empty(t, filesWithForgotten(t, spare))
		require.True(t, cluster.NewClient(identity.Coordinator).StoresNothing(patient(t), spare.Name))
	})
}

func TestASpareWithHalfAPackDoesNotSayThatItStoresNothing(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c, spare := cluster.Client(), callOnSpare(t, cluster)
		require.NoError(t, c.RemoveMember(patient(t), spare.Name))
		spare.Start()
		time.Sleep(mostLost)
		operator := cluster.NewClient(identity.Coordinator)
		require.True(t, operator.StoresNothing(patient(t), spare.Name))

		packs := spare.Disk.PathJoin(ledgertest.Dir, store.PacksDir)
		require.NoError(t, disklog.MakeDir(spare.Disk, packs))
		require.NoError(t, disklog.WriteFile(spare.Disk, spare.Disk.PathJoin(packs, "half"), []byte(forgotten)))
		require.False(t, operator.StoresNothing(patient(t), spare.Name))
		time.Sleep(mostLost)
		require.Empty(t, filesWithForgotten(t, spare))
	})
}

// restoreBesideASpare returns a running spare whose copy is from before the restore. So many changes of members are lost too.
func restoreBesideASpare(t *testing.T, cluster *ledgertest.Cluster, lostChanges int) *ledgertest.Node {
	t.Helper()
	tape := vfs.NewMem()
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	for range lostChanges / 2 {
		n := cluster.NewNode()
		require.NoError(t, cluster.Client().AddMember(patient(t), n.Name, n.Addr))
		require.NoError(t, cluster.Client().RemoveMember(patient(t), n.Name))
	}
	spare, restored := callOnSpare(t, cluster), cluster.Nodes[0]
	ledgertest.PowerCut(100, cluster.Nodes[:3]...)
	restored.Wipe()
	_, err = restore(t, tape, restored)
	require.NoError(t, err)
	restored.Start()
	spare.Start()
	time.Sleep(mostLost)
	return spare
}

func TestASpareKeepsVerdictsThatARestoreHasLost(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		spare := restoreBesideASpare(t, cluster, 0)
		require.NotEmpty(t, filesWithForgotten(t, spare))
		require.False(t, cluster.NewClient(identity.Coordinator).StoresNothing(patient(t), spare.Name))
	})
}

func TestASpareThatAnOperatorHasEmptiedAfterARestoreStoresNothing(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		spare := restoreBesideASpare(t, cluster, 4)
		spare.Wipe()
		spare.Start()
		time.Sleep(mostLost)
		require.True(t, cluster.NewClient(identity.Coordinator).StoresNothing(patient(t), spare.Name))
	})
}

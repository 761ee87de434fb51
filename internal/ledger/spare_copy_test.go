package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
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

func TestASpareKeepsVerdictsThatARestoreHasLost(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, tape := ledgertest.Start(t, 3), vfs.NewMem()
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
		spare, restored := callOnSpare(t, cluster), cluster.Nodes[0]
		ledgertest.PowerCut(100, cluster.Nodes[:3]...)
		restored.Wipe()
		_, err = restore(t, tape, restored)
		require.NoError(t, err)
		restored.Start()
		spare.Start()
		time.Sleep(mostLost)
		require.NotEmpty(t, filesWithForgotten(t, spare))
		require.False(t, cluster.NewClient(identity.Coordinator).StoresNothing(patient(t), spare.Name))
	})
}

package ledger_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

func TestAStoppedReplicasCredentialsFolderHoldsNoVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		save(t, cluster.Client(), proposal(cluster.Client(), "north", forgotten))
		require.Equal(t, 1, notesWithACopy(t, cluster))
		cluster.Nodes[0].Stop()
		require.Zero(t, notesWithACopy(t, cluster))
	})
}

func TestNothingOpensACopiedCredentialsFolderAfterAnErasure(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		n := cluster.Nodes[0]
		save(t, cluster.Client(), proposal(cluster.Client(), "north", forgotten))
		require.Zero(t, notesWithTheName(t, cluster))
		key, err := disklog.ReadFile(n.Disk, ledgertest.Dir+"/copy-key")
		require.NoError(t, err)

		remove(t, cluster.Client(), forgotten)
		n.Kill()
		require.Empty(t, packtest.Stored{}.AddFolder(t, n.Disk, "/").Holding(key))
		require.Empty(t, packtest.Stored{}.AddFolder(t, n.Credentials, "/").Holding(key))
	})
}

func TestAnErasureReachesABackupsFolderOfAnEarlierFormat(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, tape := ledgertest.Start(t, 1), vfs.NewMem()
		backUp := func() {
			_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
			require.NoError(t, err)
		}
		save(t, cluster.Client(), proposal(cluster.Client(), "north", forgotten))
		backUp()
		require.NoError(t, disklog.MakeDir(tape, "/backup/version-2"))
		require.NoError(t, disklog.WriteFile(tape, "/backup/version-2/log", []byte(forgotten)))
		backUp()
		_, err := tape.Stat("/backup/version-2/log")
		require.NoError(t, err, "nothing is erased yet")

		remove(t, cluster.Client(), forgotten)
		awaitPurge(t, cluster)
		backUp()
		require.Empty(t, packtest.Stored{}.AddFolder(t, tape, "/backup").Holding([]byte(forgotten)))
	})
}

package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
)

func TestARecoveryThatReplacesTheRecoveryKeyRenewsTheBackupKey(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		backupKey := func() []byte {
			replicas := c.replicas()
			defer replicas.Close()
			key, err := enrol.BackupKeyIn(func(keys ledger.Range) (ledger.Rows, error) { return replicas.Scan(t.Context(), keys) })
			require.NoError(t, err)
			return key
		}
		before := backupKey()
		c.must("backup", c.tape(), "--credentials", c.Credentials("l1"))
		c.stopAll()
		made := filepath.Join(t.TempDir(), "new")
		require.NoError(t, os.RemoveAll(c.data("l1")))
		c.must("recover", c.tape(), made, "--data", c.data("l1"), "--credentials", c.Credentials("c1"), "--accept-loss", "--keep-authority")
		c.takeCredentials(made)
		c.run("l1")
		require.NotEqual(t, before, backupKey())
	})
}

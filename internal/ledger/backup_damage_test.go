package ledger_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestABackupTurnsToAnotherReplicaAtADamagedEntry(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c, tape := cluster.Client(), vfs.NewMem()
	saved := save(t, c, proposal(c, "north", strings.Repeat("ann", 20)))
	save(t, c, proposal(c, "north", "bob"))
	// After a restart the entry is read from the disk, and not from memory.
	for _, n := range cluster.Nodes {
		cluster.AwaitReady()
		n.Stop()
		n.Start()
	}
	cluster.AwaitReady()
	// A follower that could write would repair the entry, perhaps before the backup came to it.
	readOnly := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, "0000000001.log") {
			return errorfs.ErrInjected
		}
		return nil
	})
	for _, n := range cluster.Followers() {
		n.Fault.Store(&readOnly)
		require.Equal(t, 1, damage(t, n.Disk, ledgertest.Dir+"/log", saved.Body))
	}
	taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	checked, err := backup.Check(t.Context(), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	require.Equal(t, taken.Entries, checked.Entries)
}

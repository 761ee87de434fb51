package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger/store"
)

func (o *operator) copyFolder(from, to string) {
	o.t.Helper()
	require.NoError(o.t, os.MkdirAll(filepath.Join(o.dir, to), 0o700))
	files, err := os.ReadDir(filepath.Join(o.dir, from))
	require.NoError(o.t, err)
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(o.dir, from, file.Name()))
		require.NoError(o.t, err)
		o.write(filepath.Join(to, file.Name()), string(content))
	}
}

func TestAReplicaRefusesRevokedCertificatesBeforeAnyCoordinatorRuns(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.plan("old", []string{"l1"}, "c1", 5)
	o.must("init old --plan plan.json --lab")
	o.copyFolder("old/nodes/l1", "retired")
	o.startAll()
	o.must("nodes rotate l1")
	require.Eventually(t, func() bool {
		out, err := o.try("backup lists old/nodes/l1/" + store.NoteFile)
		return err == nil && strings.Contains(out, "revoked a certificate of the node l1")
	}, time.Minute, 100*time.Millisecond)
	o.await("backup tape --credentials old/nodes/l1")
	o.loseTheData()

	// Only the ledger knows of the revocation, as if the replica had been down since before it.
	folder := filepath.Join(o.dir, "old/nodes/l1")
	last, state, err := credentials.Load(folder)
	require.NoError(t, err)
	state.Cluster.Revoked = nil
	require.NoError(t, state.Save(folder))
	require.NoError(t, os.RemoveAll(filepath.Join(o.dir, "old/nodes/c1")))
	o.must("restore tape --credentials old/nodes/l1 --data old-data/l1 --accept-loss")
	o.startNodes()
	o.await("replica status --credentials old/nodes/l1")
	o.refused("bad certificate", "replica status --credentials retired")
	o.killAll()

	// A recovery's other nodes start with no ledger.
	o.must("recover tape new --recovery-key old/recovery.key --data new-data/l1 --keep-authority --accept-loss")
	for _, node := range []string{"l1", "c1"} {
		_, state, err := credentials.Load(filepath.Join(o.dir, "new/nodes", node))
		require.NoError(t, err)
		require.Contains(t, state.Cluster.Revoked, last.Self().Fingerprint)
	}
}

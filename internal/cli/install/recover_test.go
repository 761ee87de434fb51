package install_test

import (
	"crypto/x509"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cli"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

func TestRecoveryAfterEvenTheAuthorityHasExpired(t *testing.T) {
	dir := t.TempDir()
	var old *install.Installation
	synctest.Test(t, func(t *testing.T) { // its clock reads the year 2000
		var err error
		old, err = install.Init(filepath.Join(dir, "old"), plan())
		require.NoError(t, err)
	})
	id, state, err := credentials.Load(old.Credentials("c1"))
	require.NoError(t, err)
	require.Less(t, id.Trusted()[0].NotAfter, time.Now())

	var refusal strings.Builder
	cli.Run(t.Context(), []string{"restore", dir, "--credentials", old.Credentials("l1"), "--data", dir}, nil, io.Discard, &refusal)
	require.Contains(t, refusal.String(), "expired on 2000-12-31")

	cluster, quietly := ledgertest.Start(t, 1), func(_, _ uint64) {}
	require.NoError(t, state.Seed.Plant(t.Context(), catalog.New(cluster.Client())))
	_, err = backup.Take(t.Context(), cluster.NewClient(identity.Ledger), vfs.Default, filepath.Join(dir, "tape"), nil, quietly)
	require.NoError(t, err)
	text, err := os.ReadFile(old.RecoveryKeyFile)
	require.NoError(t, err)
	secret, err := keyring.ParseRecoverySecret(strings.TrimSpace(string(text)))
	require.NoError(t, err)

	recovery := install.Recovery{Backup: filepath.Join(dir, "tape"), Open: secret.Open, Data: filepath.Join(dir, "data"), Progress: quietly}
	made, err := install.Recover(t.Context(), filepath.Join(dir, "new"), recovery)
	require.NoError(t, err)
	require.Equal(t, old.AuditKey, made.AuditKey)
	for _, spec := range plan().Nodes {
		id, state, err := credentials.Load(made.Credentials(spec.Name))
		require.NoError(t, err)
		require.False(t, state.Founder || state.Seed != nil, "it could found an empty ledger")
		_, err = id.Certificate().Verify(x509.VerifyOptions{Roots: made.Roots})
		require.NoError(t, err)
	}

	faster := plan()
	faster.Speed, recovery.Plan, recovery.Data = 300, &faster, filepath.Join(dir, "data-2")
	_, err = install.Recover(t.Context(), filepath.Join(dir, "faster"), recovery)
	require.ErrorContains(t, err, "cannot change it")
}

package install_test

import (
	"crypto/x509"
	"io"
	"math"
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
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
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

func TestUnconfirmedVerdictsNeedAnAcceptedLossAndStayReadable(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old, err := install.Init(filepath.Join(dir, "old"), plan())
	require.NoError(t, err)
	_, state, err := credentials.Load(old.Credentials("c1"))
	require.NoError(t, err)
	cluster := ledgertest.Start(t, 3)
	c, survivor, stored := cluster.NewClient(identity.Coordinator), cluster.Leader(), catalog.New(cluster.Client())
	require.NoError(t, state.Seed.Plant(t.Context(), stored))
	require.NoError(t, stored.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "northline", catalog.Tenant{})
		return nil
	}))
	check := recordtest.NewColorado(t).Check(recordtest.Denver)
	record.Decide(check)
	terms := check.Record.Challenge
	_, err = c.Save(t.Context(), ledger.Proposal{
		ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject, Epoch: ledgertest.Now(c).Epoch, ExpiresMs: math.MaxInt64, Body: check.Record.Encode(),
	})
	require.NoError(t, err)
	ledgertest.PowerCut(100, cluster.Nodes...)
	c.Close()
	cluster.Client().Close()
	survivor.ForgetCommit()
	survivor.Start()
	tape := filepath.Join(dir, "tape")
	_, err = backup.Take(t.Context(), cluster.NewClient(identity.Ledger), vfs.Default, tape, nil, func(_, _ uint64) {})
	require.NoError(t, err)

	run := func(code int, args ...string) string {
		var out strings.Builder
		require.Equal(t, code, cli.Run(t.Context(), args, nil, &out, &out), out.String())
		return out.String()
	}
	command := []string{"recover", tape, filepath.Join(dir, "new"), "--recovery-key", old.RecoveryKeyFile, "--data", filepath.Join(dir, "data")}
	require.Contains(t, run(3, command...), "would be set aside: 1.")
	require.Contains(t, run(0, append(command, "--accept-loss")...), "audit set-aside': 1.")
	require.NotContains(t, run(0, "backup", "audit", tape, "--tenant", "northline"), terms.Subject)
	listed := run(0, "backup", "audit", tape, "--tenant", "northline", "--set-aside", "--json")
	require.Contains(t, listed, `"challenge":"`+terms.ID.String())
	require.NotContains(t, listed, `"token"`)
}

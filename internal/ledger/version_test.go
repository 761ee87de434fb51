package ledger_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// raised reports whether the catalog shows a version above the floor.
func raised(t *testing.T, c *ledger.Client) bool {
	t.Helper()
	snapshot, err := catalog.New(c).Sync(patient(t))
	require.NoError(t, err)
	return snapshot.Version() > version.Floor
}

func TestFilesAreTheEarlierReleasesUntilTheVersionIsRaised(t *testing.T) {
	simtest.Test(t, testFilesAreTheEarlierReleasesUntilTheVersionIsRaised)
}

func testFilesAreTheEarlierReleasesUntilTheVersionIsRaised(t *testing.T) {
	cluster := ledgertest.NewAt(t, 3, version.Floor)
	for _, n := range cluster.Nodes {
		n.Window = smallWindow
		n.Start()
	}
	cluster.AwaitReady()
	c, operator, tape := cluster.Client(), cluster.NewClient(identity.Ledger), vfs.NewMem()
	// 0.8.0 reads up to 6, 5 and 8, and refuses anything later.
	requireFormats := func(state, snapshot byte, manifest string) {
		outgrow(t, cluster)
		for _, n := range cluster.Nodes {
			for file, want := range map[string]byte{"state": state, store.SnapshotFile: snapshot} {
				content, err := disklog.ReadFile(n.Disk, ledgertest.Dir+"/"+file)
				require.NoError(t, err)
				require.Equal(t, want, content[0], "%s of %s", file, n.Name)
			}
		}
		_, err := backup.Take(t.Context(), operator, tape, "/backup", nil, quietly)
		require.NoError(t, err)
		content, err := disklog.ReadFile(tape, "/backup/backup.json")
		require.NoError(t, err)
		require.Contains(t, string(content), `"version":`+manifest)
	}
	requireFormats(6, 5, "8")
	require.False(t, raised(t, c))

	open := proposal(c, "north", "ann")
	cluster.Finish()
	save(t, c, open) // An open challenge outlives the raise.
	outgrow(t, cluster)
	emptied := cluster.Followers()[0]
	emptied.Wipe()
	emptied.Start()
	cluster.AwaitReady()
	requireFormats(7, 6, "9")
	require.True(t, raised(t, c))
}

func TestOnlyARaiseToASupportedVersionChangesIt(t *testing.T) {
	simtest.Test(t, testOnlyARaiseToASupportedVersionChangesIt)
}

func testOnlyARaiseToASupportedVersionChangesIt(t *testing.T) {
	c := ledgertest.StartAt(t, 1, version.Floor).Client()
	_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{entry.VersionKV(version.Newest)}})
	require.ErrorIs(t, err, ledger.ErrInvalid)
	_, err = c.RaiseVersion(patient(t), version.Newest+1)
	require.ErrorIs(t, err, ledger.ErrInvalid)
	require.False(t, raised(t, c))
}

func TestALedgerIsRaisedBeforeItAnswersANodeThatHasHeardOfALaterVersion(t *testing.T) {
	simtest.Test(t, testALedgerIsRaisedBeforeItAnswersANodeThatHasHeardOfALaterVersion)
}

func testALedgerIsRaisedBeforeItAnswersANodeThatHasHeardOfALaterVersion(t *testing.T) {
	cluster := ledgertest.StartAt(t, 3, version.Floor)
	before, err := cluster.Client().Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "of the floor"}}})
	require.NoError(t, err)
	cluster.Authority.Version = version.Newest
	knowing := cluster.NewClient(identity.Coordinator)
	rev, err := knowing.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "of the newest version"}}})
	require.NoError(t, err)
	require.Equal(t, before+2, rev, "the raise comes first")
	require.True(t, raised(t, cluster.Client()))
	require.Equal(t, version.Newest, cluster.Client().Version())
}

func TestARestoreRaisesTheVersionOnlyIfItIsToldTo(t *testing.T) {
	simtest.Test(t, testARestoreRaisesTheVersionOnlyIfItIsToldTo)
}

func testARestoreRaisesTheVersionOnlyIfItIsToldTo(t *testing.T) {
	cluster, tape := ledgertest.StartAt(t, 1, version.Floor), vfs.NewMem()
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	for _, heard := range []version.Cluster{version.Floor, version.Newest} {
		to := backup.Target{FS: vfs.NewMem(), Dir: ledgertest.Dir, Replica: entry.Replica{Name: "l1"}, Version: heard}
		to.Use = func(content *backup.Content, _ *backup.Target) error {
			rows, err := content.Scan(t.Context(), ledger.Range{From: entry.VersionKey, To: entry.VersionKey + ledger.LastKey})
			require.Equal(t, entry.VersionKV(heard).Value, rows.Entries[0].Value)
			return err
		}
		_, err := backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
	}
}

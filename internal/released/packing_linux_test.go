package released_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/protocol/wire"
)

// Under .ci/archive the packs also go to a real S3 server.
func TestDataFoldersArePackedAndReadTheSame(t *testing.T) {
	forEachRelease(t, func(c *cluster) {
		t := c.t
		c.prepare()
		c.window = "64KiB"
		c.useAnyArchive()
		c.start("l1", "l2", "l3", "c1")
		c.takeAnyArchive() // Some stored ledgers have been restored.
		sameAnswers(t, c)
		id, state, err := credentials.Load(c.credentials("c1"))
		require.NoError(t, err)
		client := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
		defer client.Close()
		stored, err := client.Changes(t.Context(), 0, 0)
		require.NoError(t, err)
		for n := range byte(8) {
			now := ledgertest.Now(client)
			_, err := client.Save(t.Context(), ledger.Proposal{
				ID: wire.ChallengeID{0xff, n}, Tenant: "other", Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000, Body: make([]byte, 20<<10),
				CatalogRev: stored.Rev,
			})
			require.NoError(t, err)
		}
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc([]string{"l1", "l2", "l3"}, func(name string) bool {
				snap, err := store.ReadSnapshot(vfs.Default, c.path("data", name))
				_, oldLog := os.Stat(c.path("data", name, "log/0000000001.log"))
				return err != nil || oldLog == nil || c.archive != "" && snap.Archived < len(snap.Packs)
			})
		}, patience, tick)
		sameCatalog(t, c)
		sameAnswers(t, c)
		c.must("backup", c.path("backup"), "--credentials", c.credentials("l1"), "--archive", c.archive)
		c.must("backup", "check", c.path("backup"))
		require.Len(t, values(t, c.must("backup", "audit", c.path("backup"), "--tenant", "northline", "--archive", c.archive)),
			len(values(t, c.read("answers/audit.json"))))
	})
}

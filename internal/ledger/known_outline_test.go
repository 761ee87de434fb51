//go:build known

package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/store"
)

func TestKnownAnExpiredVerdictsOutlineStaysInItsPack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := startPacking(t, 1, nil)
		c := cluster.Client()
		expired := save(t, c, proposal(c, "north", forgotten))
		save(t, c, proposal(c, "north", "bob"))
		expiry := ledger.Removal{ID: "expiry", Tenant: "north", UpTo: expired.Seq, Chain: expired.Chain, AtMs: expired.TimeMs}
		kv, err := expiry.KV()
		require.NoError(t, err)
		_, err = c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{kv}})
		require.NoError(t, err)
		awaitPurge(t, cluster)

		require.Empty(t, storedIn(t, cluster, nil).Holding([]byte(forgotten)))
		snap, err := store.ReadSnapshot(cluster.Nodes[0].Disk, ledgertest.Dir)
		require.NoError(t, err)
		firstPacked := snap.Packs[0].Spans[0].First
		knowntest.Fails(t, "traces-outlive-erasure", func(t require.TestingT) { require.Greater(t, firstPacked, expired.Seq) })
	})
}

package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestAPurgeDuringAScanLeavesNothingOnceThatEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	put := func(value string) {
		txn := entry.Txn{Put: []entry.KV{{Key: "formerserver/a", Value: []byte(value)}}}
		f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{value[0]})})
		require.NoError(t, f.index.Flush())
	}
	// Pebble rewrites a file by itself once a snapshot is closed, but only if a tenth of it is deletions.
	var others entry.Txn
	for i := range 500 {
		others.Put = append(others.Put, entry.KV{Key: fmt.Sprint("other/", i), Value: []byte("kept")})
	}
	f.commit(entry.Command{Kind: entry.KindTxn, Payload: others.Append(nil, entry.TxnID{1})})
	put("secret")
	require.NoError(t, f.index.DeleteRange([]byte{tableChange}, []byte{tableChange + 1}, pebble.NoSync)) // as packing does
	require.NoError(t, f.withCatalog(entry.Range{To: entry.LastKey}, func(_, values *pebble.Iterator) error {
		put("erased")
		require.NoError(t, f.index.purge(t.Context(), 1))
		require.True(t, values.Last())
		require.Contains(t, string(values.Value()), "secret", "the scan keeps its moment")
		return nil
	}))
	require.Eventually(t, func() bool {
		return packtest.Stored{}.AddFolder(t, f.fs, f.path("index")).Holding([]byte("secret")) == nil
	}, 10*time.Second, time.Millisecond)
}

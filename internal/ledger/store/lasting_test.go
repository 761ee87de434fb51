package store

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestLastingChangesAreListedOnceAndAreNotKeptInMemory(t *testing.T) {
	const changes, each = 200, 64 << 10
	dir := t.TempDir()
	f := newFixture(t)
	keeper := NoteKeeper{FS: vfs.Default, Path: dir + "/note", Replica: "l1"}
	for n := range changes {
		kv, err := (&entry.Lasting{ID: fmt.Sprint(n), After: uint64(n), Writes: []entry.Write{{Key: "key", Value: make([]byte, each)}}}).KV()
		require.NoError(t, err)
		txn := entry.Txn{Put: []entry.KV{kv, {Key: "key"}}}
		f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(n)})})
		if n%3 == 1 {
			_, err = keeper.Keep(f.Store)
			require.NoError(t, err)
		}
	}
	require.Less(t, keeper.size, int64(changes*each*1.4), "Base64 adds a third")

	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // pools last for one
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	require.NoError(t, f.index.Flush())
	require.NoError(t, f.Close())
	f.Store = nil
	before := heap()
	f.open()
	keeper = NoteKeeper{FS: vfs.Default, Path: dir + "/note", Replica: "l1"}
	_, err := keeper.Keep(f.Store)
	require.NoError(t, err)
	// Without cgo, Pebble's cache is on the heap. Closing frees that, and leaves whatever the store itself holds.
	require.NoError(t, f.Close())
	require.Less(t, heap()-before, int64(changes*each/2))
	runtime.KeepAlive(f.Store)
	runtime.KeepAlive(&keeper)
	f.Store = nil
	f.open()

	listed, err := ReadNote(vfs.Default, keeper.Path)
	require.NoError(t, err)
	require.Len(t, listed.Lasting, changes)
	listed.Lasting = append(listed.Lasting, entry.Lasting{ID: "lost"})
	missing, err := f.Missing(listed)
	require.NoError(t, err)
	require.Equal(t, []entry.Lasting{{ID: "lost"}}, missing.Lasting)
}

func TestLargeChangesAreReappliedInTxnsThatFit(t *testing.T) {
	f := newFixture(t)
	f.commit(saves(1, proposal(1, 1, "ann")))
	missing, value := entry.List{Removals: slices.Repeat([]entry.Removal{{}}, 700)}, make([]byte, 1<<20)
	for n := range 20 {
		missing.Lasting = append(missing.Lasting, entry.Lasting{ID: fmt.Sprint(n), Writes: []entry.Write{{Key: fmt.Sprint("key", n), Value: value}}})
	}
	puts := 0
	require.NoError(t, f.Reapply(missing, func(txn entry.Txn) error {
		puts += len(txn.Put)
		require.Less(t, len(txn.Append(nil, entry.TxnID{})), entry.MaxTxn)
		return nil
	}))
	require.Equal(t, 700+2*20, puts)
}

package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

func TestTheCatalogsPartsStaySmallAndOnlyThoseThatChangeAreWritten(t *testing.T) {
	t.Parallel()
	disk, random, model := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	snap, err := ReadSnapshot(disk, "/")
	require.NoError(t, err)
	for round := range 30 {
		changes, written := rowChanges{}, 0
		for range []int{150, 1, 1, 20, 1}[round%5] {
			key := fmt.Sprint(random.IntN(200))
			if changes[key] = nil; random.IntN(30) >= round {
				changes[key] = append(make([]byte, random.IntN(100<<10)), byte(round))
			}
		}
		require.NoError(t, snap.changeCatalog(changes, func(content []byte) (partSum, error) {
			written++
			require.Less(t, len(content), 2*partBytes+200<<10)
			return partsIn(disk, "/")(content)
		}))
		require.LessOrEqual(t, written, 2*len(changes))
		require.NoError(t, snap.keepRows(disk, "/"))
		maps.Copy(model, changes)
		maps.DeleteFunc(model, func(_ string, value []byte) bool { return value == nil })
		var keys []string
		for _, p := range snap.catalog {
			require.Contains(t, model, p.first)
			require.NoError(t, snap.eachRow(p.sum, func(key, value []byte) {
				keys = append(keys, string(key))
				require.True(t, slices.Equal(model[string(key)], value))
			}))
		}
		require.Equal(t, slices.Sorted(maps.Keys(model)), keys)
		require.Greater(t, len(snap.catalog), 1)
	}
}

func TestALargeCatalogIsFetchedInPartsAndADamagedPartIsNeverServed(t *testing.T) {
	t.Parallel()
	theirs, ours := vfs.NewMem(), vfs.NewMem()
	peer := &fixture{t: t, Store: mustOpenSmall(t, theirs, nil)}
	defer peer.Close()
	for n := range 12 {
		txn := entry.Txn{Put: []entry.KV{{Key: fmt.Sprint("border/", n%10), Value: append(make([]byte, 600<<10), byte(n))}}}
		peer.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(n)})})
	}
	for range 200 {
		peer.commit(saves(1))
	}
	require.NoError(t, shrink(t.Context(), peer.Store))
	file, err := disklog.ReadFile(theirs, "/"+SnapshotFile)
	require.NoError(t, err)
	require.Less(t, len(file), 1000)

	s := mustOpenSmall(t, ours, nil)
	snap, err := s.Fetch(t.Context(), SourceAt(theirs, "/"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(s.Install(snap), s.Close()))
	s = mustOpenSmall(t, ours, nil)
	for n := range 10 {
		keys := entry.Range{From: fmt.Sprint("border/", n), To: fmt.Sprint("border/", n, "/")}
		want, err := peer.Scan(keys)
		require.NoError(t, err)
		got, err := s.Scan(keys)
		require.NoError(t, err)
		require.True(t, want.Entries[0].Rev == got.Entries[0].Rev && slices.Equal(want.Entries[0].Value, got.Entries[0].Value))
	}
	require.NoError(t, errors.Join(s.Close(), ours.RemoveAll("/index"), disklog.WriteFile(ours, "/rows/"+snap.catalog[1].sum.name(), nil)))
	for range 2 {
		_, err = openSmall(ours, nil)
		require.ErrorIs(t, err, ErrBeyondRepair)
	}
}

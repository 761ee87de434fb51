package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
)

func TestSkippedKeysAreLeftOutOfChangesAndFoundByScan(t *testing.T) {
	simtest.Test(t, testSkippedKeysAreLeftOutOfChangesAndFoundByScan)
}

func testSkippedKeysAreLeftOutOfChangesAndFoundByScan(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	put := func(keys ...string) uint64 {
		var txn ledger.Txn
		for _, key := range keys {
			txn.Put = append(txn.Put, ledger.KV{Key: key, Value: []byte(key)})
		}
		rev, err := c.Txn(patient(t), txn)
		require.NoError(t, err)
		return rev
	}
	keysOf := func(entries []ledger.Entry) (keys []string) {
		for _, e := range entries {
			require.Equal(t, e.Key, string(e.Value))
			keys = append(keys, e.Key)
		}
		return keys
	}
	first := put("a", "big/1", "big/2", "bigger")
	put("big/3", "z")
	for after, want := range map[uint64][]string{0: {"a", "bigger", "z"}, first: {"z"}} {
		changes, err := c.Changes(patient(t), after, 0, "big/", entry.VersionKey)
		require.NoError(t, err)
		require.Equal(t, want, keysOf(changes.Put))
	}
	_, err := c.Txn(patient(t), ledger.Txn{Delete: []string{"big/2"}})
	require.NoError(t, err)
	page, err := c.Scan(patient(t), ledger.Range{From: "big/", To: "big/" + ledger.LastKey})
	require.NoError(t, err)
	require.Equal(t, []string{"big/1", "big/3"}, keysOf(page.Entries))
}

func TestAWholeCatalogIsOfOneRevisionThoughItChangesBetweenPages(t *testing.T) {
	simtest.Test(t, testAWholeCatalogIsOfOneRevisionThoughItChangesBetweenPages)
}

func testAWholeCatalogIsOfOneRevisionThoughItChangesBetweenPages(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	write := func(n int) error {
		value := fmt.Append(nil, n)
		_, err := c.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{{Key: "a", Value: value}, {Key: "z", Value: value}}})
		return err
	}
	for i := range 8 {
		_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: fmt.Sprint("m", i), Value: make([]byte, 2<<20)}}})
		require.NoError(t, err)
	}
	require.NoError(t, write(0))
	go func() {
		for n := 1; write(n) == nil; n++ {
			continue
		}
	}()
	for range 5 {
		changes, err := c.Changes(patient(t), 0, 0, entry.VersionKey)
		require.NoError(t, err)
		values := map[string][]byte{}
		for _, e := range changes.Put {
			values[e.Key] = e.Value
		}
		require.Len(t, changes.Put, 10)
		require.Equal(t, values["a"], values["z"])
	}
}

package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func (f *fixture) idKeys() (keys []string) {
	require.NoError(f.t, scan(f.index, []byte{tableIDs}, []byte{tableIDs + 1}, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			keys = append(keys, string(it.Key()))
		}
		return nil
	}))
	return keys
}

func ofManyTenants() (proposals []entry.Proposal) {
	for n := range uint64(20) {
		p := proposal(1000, n, fmt.Sprint("subject ", n))
		p.Tenant = fmt.Sprint("tenant ", n)
		proposals = append(proposals, p)
	}
	return proposals
}

func TestTenantsShareAKeyOfIDs(t *testing.T) {
	f, proposals := newFixture(t), ofManyTenants()
	f.commit(saves(1000, proposals...))
	require.Len(t, f.idKeys(), 1)
	remembered := f.findAll(proposals)
	f.reopen()
	require.Equal(t, remembered, f.findAll(proposals))
}

// To make the index again would keep a replica away for longer at its upgrade.
func TestAnIndexWithAKeyOfIDsForEachTenantIsKept(t *testing.T) {
	f, proposals := newFixture(t), ofManyTenants()
	f.commit(saves(1000, proposals...))
	remembered := f.findAll(proposals)
	require.NoError(t, f.index.Delete([]byte(f.idKeys()[0]), pebble.NoSync))
	for _, p := range proposals {
		require.NoError(t, f.index.Set(idsKey(nil, slotOf(p.ID), 1, p.Tenant), appendIDRow(nil, p.ID, 1), pebble.NoSync))
	}
	require.NoError(t, f.index.Set([]byte{tableLayout}, []byte{extendedLayout}, pebble.NoSync))
	require.NoError(t, f.index.Flush())
	f.reopen()

	require.Len(t, f.idKeys(), len(proposals))
	require.Equal(t, remembered, f.findAll(proposals))
	for _, result := range f.commit(saves(1000, proposals...)).Results {
		require.False(t, result.Saved.First)
	}
}

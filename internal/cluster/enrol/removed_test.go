package enrol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

func TestARemovalStopsTheSavesThatCountTheVerifier(t *testing.T) {
	store := catalogtest.New()
	r := &Registry{Catalog: catalog.New(store)}
	node := Node{Spec: api.NodeSpec{Name: "den-1", Role: "verifier"}, PublicKey: make([]byte, 32)}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		putFounders(tx, []Node{node}, &catalog.Settings{Lab: true})
		return nil
	}))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Remove(tx, node) }))
	removal := store.Saved[len(store.Saved)-1]
	require.Contains(t, removal.Delete, "verifier/den-1")
	require.True(t, slices.ContainsFunc(removal.Put, func(kv ledger.KV) bool { return kv.Key == entry.LastRevocationKey }))
}

func TestARevocationWithdrawsTheVerifiersInvitation(t *testing.T) {
	for _, wasListed := range []bool{true, false} {
		r := &Registry{Catalog: catalog.New(catalogtest.New())}
		spec := api.NodeSpec{Name: "den-1", Role: "verifier", Address: "192.0.2.1:7402", Metro: "Denver", Position: api.Point{Lat: 39.7, Lon: -105}, ErrorKm: 10}
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			if wasListed {
				catalog.PutListing(tx, api.Listing{Verifier: spec.Name}, tx.Now())
			}
			_, err := Invite(tx, api.Invitation{Node: spec})
			return err
		}))
		require.Len(t, r.Invited(r.Catalog.Snapshot()), 1)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			_, err := r.RevokeVerifier(tx, spec.Name)
			return err
		}))
		require.Empty(t, r.Invited(r.Catalog.Snapshot()))
	}
}

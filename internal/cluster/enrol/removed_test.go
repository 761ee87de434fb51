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

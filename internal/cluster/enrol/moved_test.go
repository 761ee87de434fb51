package enrol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger/entry"
)

func TestOnlyANewPositionVoidsAVerifiersReportsAndSaves(t *testing.T) {
	store := catalogtest.New()
	c, node := catalog.New(store), Node{Spec: api.NodeSpec{Name: "den-1"}, PublicKey: make([]byte, 32)}
	relist := func() (doubted, fenced bool) {
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			list(tx, &node, &catalog.Settings{Lab: true}, false)
			return nil
		}))
		v, _ := catalog.Verifiers.Get(c.Snapshot(), "den-1")
		changes, err := store.Changes(t.Context(), 0, 0)
		require.NoError(t, err)
		for _, change := range changes.Put {
			fenced = fenced || strings.HasPrefix(change.Key, entry.LastRevocationKey)
		}
		return !v.DoubtedUntil.IsZero(), fenced
	}
	for range 2 {
		node.PublicKey[0]++
		doubted, fenced := relist()
		require.False(t, doubted || fenced)
	}
	node.Spec.Position.Lat = 45
	doubted, fenced := relist()
	require.True(t, doubted && fenced)
}

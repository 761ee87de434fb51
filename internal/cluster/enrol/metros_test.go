package enrol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestAMetroIsListedInOneSpelling(t *testing.T) {
	c, settings := catalog.New(catalogtest.New()), &catalog.Settings{Lab: true}
	var nodes []Node
	for i, metro := range []string{"DENVER", "Denver", "Denver", "Omaha", "denver"} {
		nodes = append(nodes, Node{Spec: api.NodeSpec{Name: fmt.Sprint("v", i), Role: "verifier", Metro: metro}, PublicKey: make([]byte, 32)})
	}
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		putFounders(tx, nodes[:4], settings)
		return nil
	}))
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		list(tx, &nodes[4], settings, false)
		return nil
	}))
	var listed []string
	for _, v := range catalog.Verifiers.All(c.Snapshot(), "") {
		listing, _ := catalog.Listings.Get(c.Snapshot(), v.Listing)
		listed = append(listed, listing.Metro)
	}
	require.Equal(t, []string{"Denver", "Denver", "Denver", "Omaha", "Denver"}, listed)
	founder, _ := Nodes.Get(c.Snapshot(), "v0")
	require.Equal(t, "DENVER", founder.Spec.Metro, "or the cluster would not match its plan")
}

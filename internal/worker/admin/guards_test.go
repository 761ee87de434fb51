package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/cluster/enrol"
)

func TestAReplicaThatSeemsDeadIsReplacedOnlyIfTheRestAreAMajority(t *testing.T) {
	v := &view{Status: api.Status{Replicas: []api.ReplicaStatus{{Name: "l1"}, {Name: "l2", Problem: "does not answer"}, {Name: "l3"}}}}
	require.NoError(t, v.refuseReplacing("l2"))
	v.Replicas[2].Problem = "does not answer"
	assert.ErrorContains(t, v.refuseReplacing("l2"), "l2 may still vote")
}

func TestACoordinatorCarriesOnOnlyWithAReplicaThatItReaches(t *testing.T) {
	v := &view{Status: api.Status{
		Replicas:     []api.ReplicaStatus{{Name: "l1"}, {Name: "l2"}, {Name: "l3"}},
		Coordinators: []api.CoordinatorStatus{{Name: "c1", Ready: true}, {Name: "c2", Ready: true}},
	}, unreached: [][]string{nil, {"l2", "l3"}}}
	harm := func(names ...string) string { return v.coordinatorHarm(api.Proposal{Stop: names}, nil) }
	assert.Equal(t, "no coordinator that stays reaches a replica that stays", harm("c1", "l1"))
	assert.Empty(t, harm("l1"))
	assert.Empty(t, harm("c1", "l2"))
	assert.Empty(t, harm("c2", "l1"))
}

func TestAVerifierThatIsToReplaceItsKeyIsNotCountedOn(t *testing.T) {
	c := catalog.New(catalogtest.New())
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		enrol.Nodes.Put(tx, "v1", enrol.Node{StaleKey: true})
		enrol.Nodes.Put(tx, "v2", enrol.Node{})
		return nil
	}))
	snapshot, err := c.Sync(t.Context())
	require.NoError(t, err)
	v := &view{
		snapshot: snapshot, serving: []api.ListingRecord{{Listing: api.Listing{Verifier: "v1"}}, {Listing: api.Listing{Verifier: "v2"}}},
		Status: api.Status{Verifiers: []api.VerifierStatus{{Name: "v1", InService: true}, {Name: "v2", InService: true}}},
	}
	v.discountRotating()
	assert.Equal(t, []api.Listing{{Verifier: "v2"}}, bare(v.serving))
}

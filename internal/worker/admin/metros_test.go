package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/geo"
)

// verifierAt describes the verifier that is so many quarter turns around the origin.
func verifierAt(quarter int, km float64) api.NodeSpec {
	return api.NodeSpec{
		Name: fmt.Sprint("v", quarter), Role: "verifier", Address: fmt.Sprintf("192.0.2.%d:7402", quarter+1), Metro: fmt.Sprint("town", quarter),
		Position: api.Point(geo.Destination(geo.Point{}, 90*float64(quarter), km)),
	}
}

// viewAround has a region at the origin, and a verifier in service at each distance from it.
func viewAround(t *testing.T, kms ...float64) *view {
	t.Helper()
	c, v := catalog.New(catalogtest.New()), &view{regions: []centred{{name: "R"}}}
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		for quarter, km := range kms {
			spec := verifierAt(quarter, km)
			enrol.Nodes.Put(tx, spec.Name, enrol.Node{Spec: spec})
			v.listed = append(v.listed, api.ListingRecord{Listing: api.Listing{Verifier: spec.Name, Metro: spec.Metro, Position: spec.Position}})
		}
		return nil
	}))
	v.snapshot, v.serving = c.Snapshot(), v.listed
	require.Empty(t, v.unsurrounded())
	return v
}

func TestWhatWouldJoinMetrosAndLeaveTooFewIsRefused(t *testing.T) {
	const refusal = `that would count "town1" as "town0", "town2" as "town0", which leaves too few metros for R`
	between := verifierAt(4, 0)
	assert.ErrorContains(t, viewAround(t, 20, 20, 20, 200).refuseJoiningMetros(version.Newest, between), refusal)
	assert.NoError(t, viewAround(t, 20, 20, 200, 200).refuseJoiningMetros(version.Newest, between))

	// The second adjoins the first and the third, which do not adjoin each other.
	chain := viewAround(t, 15, 15, 15, 200)
	assert.NoError(t, chain.refuseJoiningMetros(version.V4))
	assert.ErrorContains(t, chain.refuseJoiningMetros(version.V5), refusal)
}

func TestOpenInvitationsCountTowardsJoiningMetros(t *testing.T) {
	// The first and the third are 60 km apart, and it takes both of these towns to join them.
	v, one, other := viewAround(t, 30, 200, 30, 200), verifierAt(4, 10), verifierAt(6, 10)
	v.listed[3].Metro = v.listed[1].Metro
	invited := func(specs ...api.NodeSpec) (open []api.OpenInvitation) {
		for _, spec := range specs {
			open = append(open, api.OpenInvitation{Node: spec})
		}
		return open
	}
	assert.NoError(t, v.refuseBesideInvited(version.V5, nil, other))
	assert.ErrorContains(t, v.refuseBesideInvited(version.V5, invited(one), other), `with the open invitations of v4, that would count "town2" as "town0"`)
	assert.ErrorContains(t, v.refuseBesideInvited(version.V5, invited(one, other)), "too few metros for R", "a finish")

	again := other
	again.Name = one.Name
	assert.NoError(t, v.refuseBesideInvited(version.V5, invited(one), again), "it takes the place of its earlier invitation")
	assert.NoError(t, v.refuseBesideInvited(version.V5, invited(one, other), verifierAt(0, 30)), "a replacement is not the cause")
}

func TestAProposalIsWeighedByTheMetrosThatItWouldList(t *testing.T) {
	v := viewAround(t, 10, 200, 200, 200)
	moved := []api.NodeSpec{verifierAt(1, 10), verifierAt(2, 10)}
	assert.Empty(t, v.after(api.Proposal{Run: moved[:1]}).unsurrounded())
	assert.Equal(t, []string{"R"}, v.after(api.Proposal{Run: moved}).unsurrounded())
}

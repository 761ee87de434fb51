package world_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/places"
	"regioncheck/lab/world"
)

func TestThePlannedFleetKeepsTheRules(t *testing.T) {
	fleet, err := world.Fleet("planned")
	require.NoError(t, err)
	towns, _, err := places.ReadSites(world.File("hosting.csv"))
	require.NoError(t, err)
	colorado, err := world.Region("US-CO")
	require.NoError(t, err)

	metros, positions := map[string]bool{}, []geo.Point{}
	for _, v := range fleet {
		metros[v.Metro], positions = true, append(positions, v.Position)
		old := slices.ContainsFunc(world.Verifiers(), func(w world.Verifier) bool { return w.Position == v.Position })
		assert.True(t, old || slices.ContainsFunc(towns, func(s places.Site) bool { return s.Position == v.Position }), "%s has no host", v.ID)
		assert.Equal(t, v.ID == "den-1", colorado.Contains(v.Position), v.ID)
		assert.GreaterOrEqual(t, v.ErrorKm, 0.1, v.ID)
		for _, w := range fleet {
			km := geo.DistanceKm(v.Position, w.Position)
			assert.False(t, v.Metro == w.Metro && km > 80, "%s and %s are %g km apart", v.ID, w.ID, km)
			assert.False(t, !old && v != w && km < 3, "%s and %s are %g km apart", v.ID, w.ID, km)
		}
	}
	assert.LessOrEqual(t, len(fleet), 400)
	assert.LessOrEqual(t, len(metros), 70)
	for _, id := range world.RegionIDs() {
		r, err := world.Region(id)
		require.NoError(t, err)
		assert.True(t, judge.Surrounds(r.Centre(), positions), id)
	}

	five := []string{"den-1", "slc-1", "abq-1", "cpr-1", "ict-1"}
	for _, id := range five {
		before, err := world.Fleet("first", id)
		require.NoError(t, err)
		after, err := world.Fleet("planned", id)
		require.NoError(t, err)
		assert.Equal(t, before[0].Position, after[0].Position, id)
	}
}

func TestMichiganIsSurroundedFromNearbyWithNoHint(t *testing.T) {
	fleet, err := world.Fleet("planned")
	require.NoError(t, err)
	// In this order, which is a coordinator's, the plan once settled on Calgary.
	fleet = world.ByID(fleet)
	michigan, err := world.Region("US-MI")
	require.NoError(t, err)
	picker := pick.New(michigan, world.Listed(fleet), judge.DefaultSpeed).Seed(1)
	picked, err := picker.Pick(nil, api.Policy{}, func(int) (float64, bool) { return 0, true })
	require.NoError(t, err)
	for _, i := range picked {
		assert.Less(t, geo.DistanceKm(fleet[i].Position, michigan.Centre()), 1000.0, fleet[i].ID)
	}
}

func TestTheLargeFleetHasAThousandVerifiersInThreeHundredMetros(t *testing.T) {
	fleet, err := world.Fleet("thousand")
	require.NoError(t, err)
	metros := map[string]bool{}
	for _, v := range fleet {
		metros[v.Metro] = true
	}
	assert.Len(t, fleet, 1000)
	assert.Len(t, metros, 300)
}

package roll_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/roll"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

func TestWavesLeaveEveryRegionCovered(t *testing.T) {
	verifiers, err := world.Fleet("planned", "den-*", "phx-*", "tus-*", "abq-*", "slc-*", "las-*", "cpr-*", "ict-*", "cmh-*", "findlay-*", "huntington-*", "pit-*", "ind-*")
	require.NoError(t, err)
	fleet := api.InService{Speed: 205}
	var names []string
	for _, v := range verifiers {
		fleet.Verifiers = append(fleet.Verifiers, api.Listing{Verifier: v.ID, Metro: v.Metro, Position: api.Point(v.Position), ErrorKm: 0.1})
		names = append(names, v.ID)
	}
	var regions []*region.Region
	for _, id := range []string{"US-CO", "US-AZ", "US-OH"} {
		shape, err := world.Region(id)
		require.NoError(t, err)
		regions = append(regions, shape)
	}

	plan := roll.NewPlan(fleet, regions, names)
	dealt := plan.Left
	for _, wave := range plan.Waves {
		dealt = append(dealt, wave.Verifiers...)
		assert.LessOrEqual(t, len(wave.Verifiers), len(names)/5)
		rest := slices.DeleteFunc(slices.Clone(fleet.Verifiers), func(l api.Listing) bool { return slices.Contains(wave.Verifiers, l.Verifier) })
		var matters bool
		for _, shape := range regions {
			drop := forecast.Changing(shape, forecast.Evenly(shape, forecast.WeighedPlaces), fleet, rest)
			assert.Positive(t, drop.After, wave)
			matters = matters || forecast.Matters(drop)
		}
		assert.Equal(t, wave.Costly, matters, wave)
	}
	assert.ElementsMatch(t, names, dealt)
	assert.Less(t, len(plan.Waves), len(names)/3)
}

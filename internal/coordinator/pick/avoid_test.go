package pick_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/lab/world"
)

func TestASuspectIsLeftOutOnlyIfTheProverDoesNotNeedIt(t *testing.T) {
	centre, fleet := town()
	fleet = append(fleet, pick.Verifier{Metro: "edge", Position: geo.Destination(centre, 90, 110), ErrorKm: 0.1})
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1)
	policy := api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}
	avoid := func(hint geo.Point, metro string) (suspect int, picked []int) {
		given, err := picker.Choose(&hint, policy, idle)
		require.NoError(t, err)
		suspect = given[slices.IndexFunc(given, func(c pick.Choice) bool { return fleet[c.Index].Metro == metro })].Index
		return suspect, pick.Indexes(picker.Avoiding(given, &hint, policy, idle, func(i int) bool { return i == suspect }))
	}
	suspect, picked := avoid(centre, "town")
	assert.NotContains(t, picked, suspect, "it has neighbours")

	suspect, picked = avoid(geo.Destination(centre, 90, 120), "edge")
	assert.Contains(t, picked, suspect, "nobody else is near the border")
	assert.Greater(t, len(picked), 4, "the others are a quorum without it")

	given, err := picker.Choose(&centre, policy, idle)
	require.NoError(t, err)
	assert.Equal(t, given, picker.Avoiding(given, &centre, policy, idle, func(i int) bool { return i > 3 }), "every anchor is a suspect")
}

func TestASuspectIsNotReplacedFromFarAway(t *testing.T) {
	centre, fleet := town()
	fleet = append(fleet, pick.Verifier{Metro: "far", Position: geo.Destination(centre, 315, 3000), ErrorKm: 0.1})
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1)
	given, err := picker.Choose(&centre, waived, idle)
	require.NoError(t, err)
	assert.Equal(t, given, picker.Avoiding(given, &centre, waived, idle, func(i int) bool { return i == 0 || i == 3 }))
}

func TestAVerifierThatBecomesASuspectDuringAPickIsNamedOnce(t *testing.T) {
	centre, fleet := town()
	edge, hint := len(fleet), geo.Destination(centre, 90, 120)
	fleet = append(fleet, pick.Verifier{Metro: "edge", Position: geo.Destination(centre, 90, 110), ErrorKm: 0.1})
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1)
	policy := api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}
	given, err := picker.Choose(&hint, policy, idle)
	require.NoError(t, err)
	for _, lapsing := range given {
		looks := 0
		picked := pick.Indexes(picker.Avoiding(given, &hint, policy, idle, func(i int) bool {
			if i == lapsing.Index {
				looks++
			}
			return i == edge || i == lapsing.Index && looks > 1
		}))
		assert.Len(t, slices.Compact(slices.Sorted(slices.Values(picked))), len(picked))
	}
}

func TestAvoidingASuspectNeverLeavesABareQuorum(t *testing.T) {
	fleet, err := world.Fleet("first", "den-1", "slc-1", "abq-1", "cpr-1", "ict-1")
	require.NoError(t, err)
	colorado, err := world.Region("US-CO")
	require.NoError(t, err)
	picker := pick.New(colorado, world.Listed(fleet), judge.DefaultSpeed).Seed(1)
	for _, hint := range []*geo.Point{{Lat: 39.74, Lon: -104.99}, nil} {
		given, err := picker.Choose(hint, api.Policy{}, idle)
		require.NoError(t, err)
		for suspect, v := range fleet {
			picked := picker.Avoiding(given, hint, api.Policy{}, idle, func(i int) bool { return i == suspect })
			assert.ElementsMatch(t, pick.Indexes(given), pick.Indexes(picked), "%s, with the hint %v", v.ID, hint)
			assert.False(t, slices.ContainsFunc(picked, func(c pick.Choice) bool { return c.Role == pick.Spare }), "Denver needs all five")
		}
	}
}

func TestAPolicyThatNeedsEveryPlaceGetsNoSuspect(t *testing.T) {
	centre, fleet := town()
	for bearing := 0.0; bearing < 360; bearing += 30 {
		fleet = append(fleet, pick.Verifier{Metro: fmt.Sprint("suburb ", bearing), Position: geo.Destination(centre, bearing, 40), ErrorKm: 0.1})
	}
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1)
	policy := api.Policy{MinVerifiers: api.MaxVerifiers}
	given, err := picker.Choose(&centre, policy, idle)
	require.NoError(t, err)
	suspect := given[len(given)-1].Index
	picked := pick.Indexes(picker.Avoiding(given, &centre, policy, idle, func(i int) bool { return i == suspect }))
	assert.Len(t, picked, api.MaxVerifiers)
	assert.NotContains(t, picked, suspect)
}

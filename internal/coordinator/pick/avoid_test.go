package pick_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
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

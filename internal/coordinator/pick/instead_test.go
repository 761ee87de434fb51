package pick_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

// town returns four verifiers around a centre, and then six at it.
func town() (geo.Point, []pick.Verifier) {
	centre := geo.Point{Lat: 40, Lon: -100}
	fleet := ring(centre, 0, 90, 180, 270)
	for range 6 {
		fleet = append(fleet, pick.Verifier{Metro: "town", Position: centre, ErrorKm: 0.1})
	}
	return centre, fleet
}

func TestAFullVerifierIsAvoidedOnlyIfAnotherSetDoesAsWell(t *testing.T) {
	centre, fleet := town()
	edge := geo.Destination(centre, 90, 110)
	fleet = append(fleet, pick.Verifier{Metro: "edge", Position: edge, ErrorKm: 0.1})
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1)
	instead := func(hint *geo.Point, metro string) (full int, others []int) {
		policy := api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}
		given, err := picker.Choose(hint, policy, idle)
		require.NoError(t, err)
		full = given[slices.IndexFunc(given, func(c pick.Choice) bool { return fleet[c.Index].Metro == metro })].Index
		return full, pick.Indexes(picker.Instead(given, hint, policy, idle, func(i int) bool { return i != full }))
	}
	for _, hint := range []*geo.Point{&centre, nil} {
		full, others := instead(hint, "town")
		assert.NotEmpty(t, others, "it has neighbours")
		assert.NotContains(t, others, full)
	}
	_, others := instead(new(geo.Destination(centre, 90, 120)), "edge")
	assert.Empty(t, others, "nobody else is near the border")

	given, err := picker.Choose(nil, waived, idle)
	require.NoError(t, err)
	assert.Empty(t, picker.Instead(given, nil, waived, idle, func(i int) bool { return i != 0 && i != 3 }), "nobody else is beyond it")
}

func TestVerifiersThatAreDownLeaveASetThatMeasuresADistance(t *testing.T) {
	centre, fleet := town()
	picker, memory := pick.New(box(t, centre, 1), fleet, judge.DefaultSpeed), pick.NewMemory()
	choose := func(policy api.Policy, up ...int) []int {
		_, err := memory.Choose(picker, &centre, policy, func(i int) (float64, bool) { return 0, slices.Contains(up, i) })
		require.Error(t, err)
		uncovered, _ := errors.AsType[pick.UncoveredError](err)
		return pick.Indexes(uncovered.Choices)
	}
	assert.ElementsMatch(t, []int{0, 1, 2, 3}, choose(api.Policy{}, 0, 1, 2, 3), "no anchor")
	assert.ElementsMatch(t, []int{0, 5}, choose(api.Policy{}, 0, 5), "too few")
	assert.Empty(t, choose(api.Policy{}), "nobody")
	picker = pick.New(box(t, centre, 1), fleet[:4], judge.DefaultSpeed)
	assert.Empty(t, choose(api.Policy{}, 0, 1, 2), "the whole fleet has no anchor either")
}

func TestAVerifierAtTheCentreStillMeasuresADistance(t *testing.T) {
	centre, fleet := town()
	picker := pick.New(box(t, centre, 4.7), fleet, judge.DefaultSpeed)
	for _, hint := range []geo.Point{centre, {Lat: 35.4, Lon: -105.07}, {Lat: 35.35, Lon: -104.65}, {Lat: 44.8, Lon: -95}} {
		_, err := pick.NewMemory().Choose(picker, &hint, api.Policy{}, func(i int) (float64, bool) { return 0, i == 5 })
		uncovered, _ := errors.AsType[pick.UncoveredError](err)
		assert.Equal(t, []int{5}, pick.Indexes(uncovered.Choices), "%v", hint)
	}
}

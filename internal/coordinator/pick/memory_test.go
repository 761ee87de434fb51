package pick_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

// Verifiers come and go between picks for a few places, in two regions and under several policies.
func TestAMemoryGivesWhatASearchWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	centre := geo.Point{Lat: 40, Lon: -100}
	fleet := ring(centre, 0, 60, 120, 180, 240, 300)
	for range 8 {
		fleet = append(fleet, pick.Verifier{Metro: "town", Position: geo.Destination(centre, 360*random.Float64(), 80*random.Float64()), ErrorKm: 0.1})
	}
	pickers := []*pick.Picker{pick.New(box(t, centre, 0.3), fleet, judge.DefaultSpeed), pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed)}
	hints := []*geo.Point{nil, &centre, {Lat: 40.2, Lon: -100}, {Lat: 40, Lon: -99.8}}
	memory, spared := pick.NewMemory(), 0
	for range 900 {
		picker, hint := pickers[random.IntN(2)], hints[random.IntN(len(hints))]
		policy := []api.Policy{{}, waived, {TwoAnchors: true}, {MinVerifiers: 6}}[random.IntN(4)]
		down, looks := random.Perm(len(fleet))[:random.IntN(3)], 0
		load := func(i int) (float64, bool) {
			looks++
			return 0, !slices.Contains(down, i)
		}
		_, wantErr := picker.Choose(hint, policy, load)
		searched := looks
		got, err := memory.Choose(picker, hint, policy, load)
		require.ErrorIs(t, err, wantErr)
		for _, choice := range got {
			require.NotContains(t, down, choice.Index)
		}
		if looks-searched < searched {
			spared++
		}
		if len(down) == 0 && random.IntN(4) == 0 {
			want, _ := pick.NewMemory().Choose(picker, hint, policy, load)
			require.Equal(t, want, got)
		}
	}
	assert.Greater(t, spared, 300)
}

func TestAMemoryGivesWayToLoad(t *testing.T) {
	centre, fleet := town()
	picker, memory := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1), pick.NewMemory()
	first, err := memory.Choose(picker, &centre, api.Policy{}, idle)
	require.NoError(t, err)
	full := first[slices.IndexFunc(first, func(c pick.Choice) bool { return fleet[c.Index].Metro == "town" })]
	next, err := memory.Choose(picker, &centre, api.Policy{}, func(i int) (float64, bool) {
		if i == full.Index {
			return 1, true
		}
		return 0, true
	})
	require.NoError(t, err)
	assert.False(t, slices.ContainsFunc(next, func(c pick.Choice) bool { return c.Index == full.Index }))
}

func TestAMemoryIsKeptUnderLoadAndStillSpreadsTheWork(t *testing.T) {
	centre, fleet := town()
	picker, memory := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1), pick.NewMemory()
	searches, picks := 0, make([]int, len(fleet))
	for range 1600 {
		looks := 0
		choices, err := memory.Choose(picker, &centre, api.Policy{}, func(int) (float64, bool) {
			looks++
			return 0.6, true
		})
		require.NoError(t, err)
		if looks > 3*len(choices) {
			searches++
		}
		for _, c := range choices {
			picks[c.Index]++
		}
	}
	assert.InDelta(t, 100, searches, 20)
	assert.Less(t, slices.Max(picks[4:]), 2*slices.Min(picks[4:]), "the town's picks are %v", picks[4:])
}

// counting is a load under which those verifiers are down. It counts how often it is asked.
func counting(looks *int, down ...int) pick.Load {
	return func(i int) (float64, bool) {
		*looks++
		return 0, !slices.Contains(down, i)
	}
}

func TestASetIsRememberedWhileTheVerifiersThatItPassedOverAreDown(t *testing.T) {
	centre, fleet := town()
	fleet = append(fleet, pick.Verifier{Metro: "edge", Position: geo.Destination(centre, 90, 110), ErrorKm: 0.1})
	edge, hint := len(fleet)-1, geo.Destination(centre, 90, 120)
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1)
	choose := func(memory *pick.Memory, down ...int) (picked []int, looks int) {
		choices, err := memory.Choose(picker, &hint, waived, counting(&looks, down...))
		require.NoError(t, err)
		return pick.Indexes(choices), looks
	}
	memory := pick.NewMemory()
	first, searched := choose(memory, edge)
	again, recalled := choose(memory, edge)
	assert.Equal(t, first, again)
	assert.Less(t, 2*recalled, searched)
	back, _ := choose(memory)
	assert.Contains(t, back, edge)
}

func TestASetIsNotRememberedIfItPassedOverTooManyToWatch(t *testing.T) {
	centre, fleet := town()
	var edge []int
	for range 6 {
		edge = append(edge, len(fleet))
		fleet = append(fleet, pick.Verifier{Metro: "edge", Position: geo.Destination(centre, 90, 110), ErrorKm: 0.1})
	}
	picker, hint := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1), geo.Destination(centre, 90, 120)
	memory := pick.NewMemory()
	for i, back := range edge {
		_, err := memory.Choose(picker, &hint, waived, counting(new(int), edge...))
		require.NoError(t, err)
		choices, err := memory.Choose(picker, &hint, waived, counting(new(int), slices.Delete(slices.Clone(edge), i, i+1)...))
		require.NoError(t, err)
		assert.Contains(t, pick.Indexes(choices), back)
	}
}

func TestASuspectsStandInIsRememberedUntilTheSuspectsChange(t *testing.T) {
	centre, fleet := town()
	picker, memory := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1), pick.NewMemory()
	policy := api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}
	given, err := memory.Choose(picker, &centre, policy, idle)
	require.NoError(t, err)
	avoid := func(suspects []int, down ...int) (picked []int, looks int) {
		choices := memory.Avoiding(picker, given, &centre, policy, counting(&looks, down...), func(i int) bool { return slices.Contains(suspects, i) })
		return pick.Indexes(choices), looks
	}
	usual := pick.Indexes(given)
	newcomer := func(picked []int) int {
		return picked[slices.IndexFunc(picked, func(i int) bool { return fleet[i].Metro == "town" && !slices.Contains(usual, i) })]
	}
	suspect := usual[slices.IndexFunc(usual, func(i int) bool { return fleet[i].Metro == "town" })]

	first, searched := avoid([]int{suspect})
	again, recalled := avoid([]int{suspect})
	assert.NotContains(t, first, suspect)
	assert.Equal(t, first, again)
	assert.Less(t, 2*recalled, searched)

	second, _ := avoid([]int{suspect, newcomer(first)})
	assert.NotContains(t, second, newcomer(first), "it is now a suspect too")
	third, _ := avoid([]int{suspect}, newcomer(second))
	assert.NotContains(t, third, newcomer(second), "it is down")
	cleared, _ := avoid(nil)
	assert.Equal(t, usual, cleared)
}

// Only the verifier at the edge can anchor a prover beside it.
func TestAStandInOutlastsItsSetOnlyIfItConfirmsAsWell(t *testing.T) {
	centre, fleet := town()
	fleet = append(fleet, ring(centre, 0, 90, 180, 270)...)
	hint := geo.Destination(centre, 90, 150)
	fleet = append(fleet, pick.Verifier{Metro: "edge", Position: hint, ErrorKm: 0.1})
	edge, policy := len(fleet)-1, api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}
	picker, memory := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1), pick.NewMemory()
	suspect := func(i int) bool { return i < 4 }
	avoid := func(edit func([]pick.Choice), down ...int) (picked []int, looks int) {
		given, err := memory.Choose(picker, &hint, policy, counting(new(int), down...))
		require.NoError(t, err)
		edit(given)
		picked = pick.Indexes(memory.Avoiding(picker, given, &hint, policy, counting(&looks, down...), suspect))
		require.True(t, slices.ContainsFunc(pick.Indexes(given), suspect))
		require.False(t, slices.ContainsFunc(picked, suspect))
		return picked, looks
	}
	avoid(func([]pick.Choice) {}, edge)
	picked, searched := avoid(func([]pick.Choice) {})
	assert.Contains(t, picked, edge, "it is back")
	again, recalled := avoid(slices.Reverse)
	assert.Equal(t, picked, again)
	assert.Less(t, 2*recalled, searched)
}

func TestAnAimIsRememberedOnceAndOnlyForTheSameReports(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	fleet := ring(centre, 0, 60, 120, 180, 240, 300)
	picker, memory := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed), pick.NewMemory()
	searched := false
	load := func(int) (float64, bool) {
		searched = true
		return 0, true
	}
	aim := func(prover geo.Point) (searches bool) {
		var reports []judge.Measurement
		for _, v := range fleet {
			ms := 0.15 + 2*geo.DistanceKm(prover, v.Position)/judge.DefaultSpeed
			reports = append(reports, judge.Measurement{Position: v.Position, RTT: time.Duration(ms * float64(time.Millisecond))})
		}
		want, _ := picker.Aim(reports, api.Policy{}, load)
		searched = false
		got, _ := memory.Aim(picker, reports, api.Policy{}, load)
		require.Equal(t, want, got)
		return searched
	}
	assert.Equal(t, []bool{true, false, true, true}, []bool{aim(centre), aim(centre), aim(centre), aim(geo.Point{Lat: 41, Lon: -100})})
}

// With one place for each, a sixth of these would have been driven out by the others.
func TestTheSetsOfManyCellsAreRememberedTogether(t *testing.T) {
	centre, fleet := town()
	picker, memory := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed).Seed(1), pick.NewMemory()
	const side = 150
	var looks [2][side * side]int
	for round := range looks {
		for i := range looks[round] {
			hint := geo.Point{Lat: centre.Lat + 0.02*float64(i/side-side/2), Lon: centre.Lon + 0.025*float64(i%side-side/2)}
			_, err := memory.Choose(picker, &hint, api.Policy{}, counting(&looks[round][i]))
			require.NoError(t, err)
		}
	}
	searchedAgain := 0
	for i, first := range looks[0] {
		if looks[1][i] >= first {
			searchedAgain++
		}
	}
	assert.Less(t, searchedAgain, side*side/30)
}

package pick_test

import (
	"math/rand/v2"
	"slices"
	"testing"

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

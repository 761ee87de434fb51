package pick_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

func idle(int) (float64, bool) { return 0, true }

// box is a rectangle that reaches the given degrees each way from its centre.
func box(t *testing.T, centre geo.Point, degrees float64) *region.Region {
	t.Helper()
	r, err := region.Parse(fmt.Appendf(nil,
		`{"type":"Polygon","coordinates":[[[%[1]f,%[2]f],[%[3]f,%[2]f],[%[3]f,%[4]f],[%[1]f,%[4]f],[%[1]f,%[2]f]]]}`,
		centre.Lon-degrees, centre.Lat-degrees, centre.Lon+degrees, centre.Lat+degrees), region.Options{Centre: &centre})
	require.NoError(t, err)
	return r
}

// ring puts a verifier 300 km from the centre on each bearing, each in a metro of its own.
func ring(centre geo.Point, bearings ...float64) []pick.Verifier {
	var fleet []pick.Verifier
	for i, bearing := range bearings {
		fleet = append(fleet, pick.Verifier{Metro: fmt.Sprint(i), Position: geo.Destination(centre, bearing, 300), ErrorKm: 1})
	}
	return fleet
}

// shortfall is the error that a set of verifiers deserves, by the judge's own test of surrounding.
func shortfall(r *region.Region, fleet []pick.Verifier, set []int, policy api.Policy) error {
	metros := map[string]bool{}
	var positions []geo.Point
	for _, i := range set {
		metros[fleet[i].Metro] = true
		positions = append(positions, fleet[i].Position)
	}
	switch {
	case len(set) < max(4, policy.MinVerifiers) || len(metros) < 3:
		return pick.ErrTooFew
	case !judge.Surrounds(r.Centre(), positions):
		return pick.ErrNotSurrounded
	}
	return nil
}

func scatter(centre geo.Point, random *rand.Rand) (fleet []pick.Verifier) {
	arc := 170 + 190*random.Float64()*random.Float64() // most fleets only just surround, if at all
	for metro := range 1 + random.IntN(14) {
		town := geo.Destination(centre, arc*random.Float64(), 5*math.Pow(3000, random.Float64()))
		for range 1 + random.IntN(6) {
			at := geo.Destination(town, 360*random.Float64(), 40*float64(random.IntN(3))*random.Float64()/2)
			fleet = append(fleet, pick.Verifier{Metro: fmt.Sprint(metro), Position: at, ErrorKm: 1})
		}
	}
	return fleet
}

// Pick must give a set that the judge could accept whenever there is one, whatever the hint.
func TestPickFindsASetExactlyWhenOneExists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	results := map[error]int{}
	for trial := range 400 {
		centre := geo.Point{Lat: 140*random.Float64() - 70, Lon: 340*random.Float64() - 170}
		r := box(t, centre, 0.01*math.Pow(500, random.Float64()))
		fleet := scatter(centre, random)
		if trial%10 == 0 {
			fleet[0].Position = centre
		}
		speed := []float64{20.5, 205, 300}[trial%3]
		picker := pick.New(r, fleet, speed).Seed(1)

		for range 100 {
			var usable []int
			busy := make([]float64, len(fleet))
			for i := range fleet {
				if busy[i] = random.Float64(); random.IntN(5) > 0 {
					usable = append(usable, i)
				}
			}
			policy := []api.Policy{waived, {}, waived, {Waive: waived.Waive[:1]}, {TwoAnchors: true}}[trial%5]
			if random.IntN(3) == 0 {
				policy.MinVerifiers = 4 + random.IntN(5)
			}
			at := geo.Destination(centre, 360*random.Float64(), 1.5*r.FarthestKm(centre)*random.Float64())
			hint := &at
			if random.IntN(5) == 0 {
				hint = nil
			}

			set, err := picker.Pick(hint, policy, func(i int) (float64, bool) { return busy[i], slices.Contains(usable, i) })
			want := shortfall(r, fleet, usable, policy)
			if want == nil && anchors(r, fleet, usable) < policy.Anchors() {
				want = pick.ErrNoAnchor
			}
			if want == nil && errors.Is(err, pick.ErrRestsOnOne) && !confirmsBest(r, fleet, usable, policy, speed) {
				want = err
			}
			require.Equal(t, want, err, "trial %d", trial)
			results[err]++
			if err == nil {
				require.NoError(t, shortfall(r, fleet, set, policy), "trial %d", trial)
				require.Subset(t, usable, set)
				require.LessOrEqual(t, len(set), api.MaxVerifiers)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(set))), len(set), "a verifier was picked twice")
			}
		}
	}
	for _, err := range []error{nil, pick.ErrTooFew, pick.ErrNotSurrounded, pick.ErrNoAnchor} {
		assert.Greater(t, results[err], 1000, "too few trials gave %v", err)
	}
}

func TestGapsNearHalfACircle(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	r := box(t, centre, 2)
	for last, want := range map[float64]error{190.01: nil, 189.99: pick.ErrNotSurrounded} {
		_, err := pick.New(r, ring(centre, 10, 11, 12, 13, 50, 90, 130, 187, 188, 189, last), judge.DefaultSpeed).Pick(&centre, waived, idle)
		assert.Equal(t, want, err, "last bearing %v", last)
	}
}

func TestEmptyFleet(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	picker := pick.New(box(t, centre, 2), nil, judge.DefaultSpeed)
	for _, hint := range []*geo.Point{nil, &centre} {
		_, err := picker.Pick(hint, api.Policy{}, idle)
		assert.ErrorIs(t, err, pick.ErrTooFew)
	}
}

func TestConcurrentPicks(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	r, fleet := box(t, centre, 2), ring(centre, 0, 40, 80, 120, 160, 200, 240, 280, 320)
	picker := pick.New(r, fleet, judge.DefaultSpeed)
	var pickers sync.WaitGroup
	for i := range 8 {
		pickers.Go(func() {
			for range 200 {
				set, err := picker.Pick([]*geo.Point{nil, &centre}[i%2], waived, idle)
				assert.NoError(t, err)
				assert.NoError(t, shortfall(r, fleet, set, waived))
			}
		})
	}
	pickers.Wait()
}

var waived = api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}

// anchors counts the verifiers of a set whose discs could lie inside the region.
func anchors(r *region.Region, fleet []pick.Verifier, set []int) (n int) {
	for _, i := range set {
		if _, depth := r.NearestBorder(fleet[i].Position); r.Contains(fleet[i].Position) && depth > fleet[i].ErrorKm {
			n++
		}
	}
	return n
}

package picking

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

func pickerFor(tb testing.TB, fleetName, id string) (*pick.Picker, *region.Region) {
	tb.Helper()
	r, err := world.Region(id)
	require.NoError(tb, err)
	return pick.New(r, world.Listed(fleet(tb, fleetName)), judge.DefaultSpeed).Seed(1), r
}

// BenchmarkPick picks for the bettors of all the states in turn.
func BenchmarkPick(b *testing.B) {
	type ask struct {
		picker *pick.Picker
		hint   *geo.Point
	}
	var hinted, blind []ask
	rng := rand.New(rand.NewPCG(1, 1))
	for _, id := range states() {
		picker, r := pickerFor(b, "planned", id)
		draw := provers(id, r)
		for range 300 {
			hinted, blind = append(hinted, ask{picker, new(draw(rng))}), append(blind, ask{picker, nil})
		}
	}
	run := func(name string, asks []ask, policy api.Policy, busy float64) {
		load := func(i int) (float64, bool) { return busy + 0.01*float64(i%7), true }
		rng.Shuffle(len(asks), func(i, j int) { asks[i], asks[j] = asks[j], asks[i] })
		b.Run(name, func(b *testing.B) {
			for _, a := range asks { // the first pick with no hint makes a plan
				_, err := a.picker.Pick(a.hint, policy, load)
				require.NoError(b, err)
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				a := asks[i%len(asks)]
				_, _ = a.picker.Pick(a.hint, policy, load)
			}
		})
	}
	run("hint", hinted, api.Policy{}, 0.3)
	run("hint,waived", hinted, waived, 0.3)
	run("hint,all_busy", hinted, api.Policy{}, 0.9)
	run("none", blind, api.Policy{}, 0.3)
}

// BenchmarkPrepare is what a change to a region or the fleet costs.
func BenchmarkPrepare(b *testing.B) {
	for _, id := range []string{"US-OH", "US", "CA"} {
		b.Run(id+"/new", func(b *testing.B) {
			for b.Loop() {
				pickerFor(b, "planned", id)
			}
		})
		b.Run(id+"/new+plan", func(b *testing.B) {
			for b.Loop() {
				picker, _ := pickerFor(b, "planned", id)
				_, err := picker.Pick(nil, api.Policy{}, func(int) (float64, bool) { return 0, true })
				require.NoError(b, err)
			}
		})
	}
}

func fleet(tb testing.TB, name string) []world.Verifier {
	tb.Helper()
	verifiers, err := world.Fleet(name)
	require.NoError(tb, err)
	return verifiers
}

// BenchmarkReplace is what a pick costs besides when its set has a suspect, or a verifier that is full.
func BenchmarkReplace(b *testing.B) {
	picker, r := pickerFor(b, "planned", "US-OH")
	draw, rng := provers("US-OH", r), rand.New(rand.NewPCG(1, 1))
	load := func(i int) (float64, bool) { return 0.6 + 0.03*float64(i%7), true }
	var hints [300]geo.Point
	var given [len(hints)][]pick.Choice
	for i := range hints {
		var err error
		hints[i] = draw(rng)
		given[i], err = picker.Choose(&hints[i], api.Policy{}, load)
		require.NoError(b, err)
	}
	asked := 0
	for i := 0; b.Loop(); i++ {
		set := given[i%len(hints)]
		picker.Instead(set, &hints[i%len(hints)], api.Policy{}, load, func(v int) bool {
			asked++
			return v != set[0].Index
		})
	}
	b.ReportMetric(float64(asked)/float64(b.N), "questions/op")
}

package judge_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

// squares returns zones that reach so many degrees each way from the points, and are named by their indexes.
func squares(tb testing.TB, degrees float64, at ...geo.Point) *region.Zones {
	tb.Helper()
	features := make([]string, len(at))
	for i, p := range at {
		features[i] = fmt.Sprintf(`{"type":"Feature","properties":{"name":"%[1]d"},"geometry":{"type":"Polygon","coordinates":`+
			`[[[%[2]f,%[3]f],[%[4]f,%[3]f],[%[4]f,%[5]f],[%[2]f,%[5]f],[%[2]f,%[3]f]]]}}`, i, p.Lon-degrees, p.Lat-degrees, p.Lon+degrees, p.Lat+degrees)
	}
	zones, err := region.ParseZones([]byte(`{"type":"FeatureCollection","features":[`+strings.Join(features, ",")+`]}`), region.Options{NameBy: "name"})
	require.NoError(tb, err)
	return zones
}

func TestZonesChangeNoOutcomeAndTheirProofIsTrue(t *testing.T) {
	random := rand.New(rand.NewPCG(57, 3))
	bettors, _ := population(t, random, 12)
	proofs := map[bool]int{}
	for _, p := range bettors {
		in := p.check(random, mapNamed(t, "fibre"), []api.Policy{{}, waived, noAnchor, noLiar, {TwoAnchors: true}}[random.IntN(5)], false)
		without := judge.Judge(in)
		for _, degrees := range []float64{0.003, 0.3, 4} {
			in.Zones = squares(t, degrees, geo.Destination(p.at, 360*random.Float64(), 400*random.Float64()*random.Float64()))
			result := judge.Judge(in)
			proof := result.Zones
			result.Zones = judge.ZoneProof{}
			require.Equal(t, without, result)
			if proof != (judge.ZoneProof{}) {
				_, km := in.Zones.Union().NearestBorder(p.at)
				require.Equal(t, in.Zones.At(p.at), proof.Inside)
				require.LessOrEqual(t, proof.KmClear, km)
				proofs[proof.Clear]++
			}
		}
	}
	assert.Greater(t, min(proofs[true], proofs[false]), 10)
}

func TestAProofOfBeingClearHasTheProtectionsOfConfirmed(t *testing.T) {
	centre := lonLat(5, 5)
	r := polygon(t, centre, square)
	stadium, elsewhere, edge := lonLat(4, 5), lonLat(6, 5), lonLat(9, 5)
	for name, c := range map[string]struct {
		valid  []judge.Measurement
		waiver api.Policy
	}{
		"one verifier lies for a key in the zone": {append(six(stadium, 230), disc(elsewhere, 20)), noLiar},
		// The one disc that is wholly inside is of a copy in the zone. The small one is of a copy beyond the border.
		"copies of the key": {append(round(edge, 700, 20, 0, 60, 120, 180, 240, 300), disc(centre, 480), disc(lonLat(10, 5), 130)), noAnchor},
	} {
		in := judge.Input{Region: r, Zones: squares(t, 0.003, stadium), Speed: judge.DefaultSpeed, Valid: c.valid}
		result := judge.Judge(in)
		require.Equal(t, api.Confirmed, result.Outcome, "%s: %s", name, result.Reason)
		assert.Zero(t, result.Zones, name)
		in.Policy = c.waiver
		assert.True(t, judge.Judge(in).Zones.Clear, name)
	}
}

// BenchmarkZones gives the judge's time, and the shares of Arizona's bettors on fibre that are confirmed and proven clear.
// The zones are 600 m wide, and lie where people live.
func BenchmarkZones(b *testing.B) {
	random := rand.New(rand.NewPCG(57, 4))
	r, err := world.Region("US-AZ")
	require.NoError(b, err)
	towns, err := world.TownsOf("US-AZ")
	require.NoError(b, err)
	var checks []judge.Input
	var places []geo.Point
	for picker := newPicker(r); len(checks) < 2000; {
		if at := towns.Draw(random); r.Contains(at) {
			checks = append(checks, prover{r, picker, at}.check(random, mapNamed(b, "fibre"), api.Policy{}, false))
			places = append(places, towns.Draw(random))
		}
	}
	for name, zones := range map[string]*region.Zones{
		"none": nil, "one far": squares(b, 0.003, lonLat(-110, 36.5)), "one in Phoenix": squares(b, 0.003, lonLat(-112.26, 33.53)),
		"20": squares(b, 0.003, places[:20]...), "2000": squares(b, 0.003, places...),
	} {
		b.Run(name, func(b *testing.B) {
			var n, confirmed, proven float64
			for b.Loop() {
				in := checks[int(n)%len(checks)]
				in.Zones = zones
				result := judge.Judge(in)
				if n++; result.Outcome == api.Confirmed {
					confirmed++
				}
				if result.Zones.Clear {
					proven++
				}
			}
			b.ReportMetric(100*confirmed/n, "%confirmed")
			b.ReportMetric(100*proven/n, "%proven")
		})
	}
}

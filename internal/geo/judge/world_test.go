package judge_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

// prover is an honest subject in the lab's world.
type prover struct {
	region *region.Region
	picker *pick.Picker
	at     geo.Point
}

func newPicker(r *region.Region) *pick.Picker {
	var fleet []pick.Verifier
	for _, v := range world.Verifiers() {
		fleet = append(fleet, pick.Verifier{Metro: v.Metro, Position: v.Position, ErrorKm: 1})
	}
	return pick.New(r, fleet, judge.DefaultSpeed)
}

// population draws as many provers from each state, by its towns, and from each country, by its servers.
func population(tb testing.TB, random *rand.Rand, each int) (bettors, servers []prover) {
	tb.Helper()
	for _, id := range world.RegionIDs() {
		r, err := world.Region(id)
		require.NoError(tb, err)
		var draw func(*rand.Rand) geo.Point
		group := &bettors
		if strings.HasPrefix(id, "US-") {
			towns, err := world.TownsOf(id)
			require.NoError(tb, err)
			draw = towns.Draw
		} else {
			var weights world.Weights
			sites := slices.DeleteFunc(slices.Clone(world.Sites()), func(s world.Site) bool { return s.Promised != id })
			for _, s := range sites {
				weights.Add(float64(s.Servers))
			}
			draw, group = func(random *rand.Rand) geo.Point { return sites[weights.Draw(random)].Position }, &servers
		}
		picker := newPicker(r)
		for left := each; left > 0; {
			if at := draw(random); r.Contains(at) {
				*group, left = append(*group, prover{r, picker, at}), left-1
			}
		}
	}
	return bettors, servers
}

// check measures p on a map from the picked verifiers, with a hint, or else from the whole fleet.
func (p prover) check(random *rand.Rand, m world.Map, policy api.Policy, wholeFleet bool) judge.Input {
	fleet := world.Verifiers()
	picked, _ := p.picker.Pick(&p.at, policy, func(int) (float64, bool) { return 0, true }) // none is INCONCLUSIVE
	if wholeFleet {
		picked = random.Perm(len(fleet))
	}
	between := func(r [2]float64) float64 { return r[0] + (r[1]-r[0])*random.Float64() }
	in := judge.Input{Region: p.region, Speed: judge.DefaultSpeed, Policy: policy}
	access, stretch := between(m.AccessMs), map[string]float64{}
	for _, i := range picked {
		v := fleet[i]
		if stretch[v.Metro] == 0 {
			stretch[v.Metro] = between(m.Stretch)
		}
		ms := 2*geo.DistanceKm(p.at, v.Position)*stretch[v.Metro]/200 + access + m.JitterMs*random.ExpFloat64() + 0.05
		in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: 1, RTT: time.Duration(ms * 1e6)})
	}
	return in
}

func mapNamed(tb testing.TB, name string) world.Map {
	tb.Helper()
	m, err := world.MapNamed(name)
	require.NoError(tb, err)
	return m
}

// coast returns provers up to 40 km inside a ragged border of 100,000 points.
func coast(tb testing.TB, random *rand.Rand) (provers []prover) {
	tb.Helper()
	const n = 100_000
	centre := lonLat(-84, 38)
	shore := func(turn, inlandKm float64) geo.Point {
		km := 300 - inlandKm
		for waves := 3.0; waves < n/4; waves *= 3 {
			km += 90 * math.Sin(2*math.Pi*turn*waves+waves) / math.Pow(waves, 0.8)
		}
		return geo.Destination(centre, 360*turn, km)
	}
	points := make([]string, n+1)
	for i := range points {
		p := shore(float64(i%n)/n, 0)
		points[i] = fmt.Sprintf("[%.7f,%.7f]", p.Lon, p.Lat)
	}
	r := polygon(tb, centre, "["+strings.Join(points, ",")+"]")
	picker := newPicker(r)
	for range 1000 {
		provers = append(provers, prover{r, picker, shore(random.Float64(), 40*random.Float64())})
	}
	return provers
}

// BenchmarkJudge also reports percentiles over cases, each at the best of five runs.
func BenchmarkJudge(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	bettors, servers := population(b, random, 100)
	everyone, coastal := slices.Concat(bettors, servers), coast(b, random)
	for _, c := range []struct {
		name, delays string
		provers      []prover
		wholeFleet   bool
	}{
		{"world", "fibre", everyone, false},
		{"world", "internet", everyone, false},
		{"world", "broadband", everyone, false},
		{"100000-points", "fibre", coastal, false},
		{"100000-points", "internet", coastal, false},
		{"400-verifiers", "fibre", everyone, true},
	} {
		b.Run(c.name+"/"+c.delays, func(b *testing.B) {
			var cases []judge.Input
			var times []time.Duration
			for _, p := range c.provers {
				in, best := p.check(random, mapNamed(b, c.delays), api.Policy{}, c.wholeFleet), time.Hour
				for range 5 {
					start := time.Now()
					judge.Judge(in)
					best = min(best, time.Since(start))
				}
				cases, times = append(cases, in), append(times, best)
			}
			random.Shuffle(len(cases), func(i, j int) { cases[i], cases[j] = cases[j], cases[i] })
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				judge.Judge(cases[i%len(cases)])
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2]), "p50-ns")
			b.ReportMetric(float64(times[len(times)*99/100]), "p99-ns")
			b.ReportMetric(float64(times[len(times)-1]), "worst-ns")
		})
	}
}

// BenchmarkPolicyCost reports the share of honest provers that each policy confirms.
func BenchmarkPolicyCost(b *testing.B) {
	bettors, servers := population(b, rand.New(rand.NewPCG(2, 2)), 1000)
	for _, delays := range []string{"fibre", "backbone", "internet"} {
		for _, policy := range []api.Policy{
			{}, {MinVerifiers: 8}, {TwoAnchors: true}, noAnchor, noLiar, waived,
		} {
			b.Run(fmt.Sprintf("%s/%+v", delays, policy), func(b *testing.B) {
				for b.Loop() {
					for unit, provers := range map[string][]prover{"%bettors": bettors, "%servers": servers} {
						random, confirmed := rand.New(rand.NewPCG(3, 3)), 0
						for _, p := range provers {
							if judge.Judge(p.check(random, mapNamed(b, delays), policy, false)).Outcome == api.Confirmed {
								confirmed++
							}
						}
						b.ReportMetric(100*float64(confirmed)/float64(len(provers)), unit)
					}
				}
			})
		}
	}
}

// sampledKmOutside is the farthest from the region of many points on and in the possible area.
func sampledKmOutside(in judge.Input) (km float64) {
	var discs []geo.Circle
	for _, m := range in.Valid {
		discs = append(discs, geo.Circle{Centre: m.Position, RadiusKm: judge.RadiusKm(m.RTT, in.Speed, m.ErrorKm)})
	}
	outline, _ := judge.Area(discs)
	var middle geo.Vec
	for _, p := range outline {
		middle = middle.Add(p.Vec().Scale(1 / float64(len(outline))))
	}
	for _, corner := range outline {
		for share := 0.999; share > 0; share -= 0.05 { // the outline is up to 0.05% too large
			if p := middle.Add(corner.Vec().Sub(middle).Scale(share)).Point(); !in.Region.Contains(p) {
				_, beyond := in.Region.NearestBorder(p)
				km = max(km, beyond)
			}
		}
	}
	return km
}

func TestBoundsAreTrueAndTight(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	bettors, _ := population(t, random, 40)
	for _, delays := range []string{"fibre", "backbone", "internet"} {
		var excess []float64
		for _, p := range bettors {
			in := p.check(random, mapNamed(t, delays), waived, false)
			got := judge.Judge(in)
			require.NotEqual(t, api.Rejected, got.Outcome)
			require.Less(t, geo.DistanceKm(p.at, got.Within.Centre), got.Within.RadiusKm)
			sampled := sampledKmOutside(in)
			require.GreaterOrEqual(t, got.MaxKmOutside, sampled)
			if got.MaxKmOutside > 0 {
				excess = append(excess, (got.MaxKmOutside-sampled)/got.Within.RadiusKm)
			}
		}
		slices.Sort(excess)
		median, p90, worst := excess[len(excess)/2], excess[len(excess)*9/10], excess[len(excess)-1]
		t.Logf("%s: max_km_outside is too large by %.1f%% of within's radius at the median, %.1f%% at p90, %.1f%% at worst",
			delays, 100*median, 100*p90, 100*worst)
		require.Less(t, median, 0.05)
		require.Less(t, p90, 0.15)
	}
}

package border

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
)

func scatter(random *rand.Rand) geo.Point {
	return geo.Point{Lat: 50 + 2*random.Float64(), Lon: 2 * random.Float64()}
}

// walks returns some random lines, and points along them at most 25 m apart.
func walks(random *rand.Rand) (lines [][]geo.Vec, dots []geo.Vec) {
	for range 1 + random.IntN(4) {
		at, bearing := scatter(random), 0.0
		line := []geo.Vec{at.Vec()}
		for range 1 + random.IntN(80) {
			bearing += 40 * random.NormFloat64()
			at = geo.Destination(at, bearing, float64(random.IntN(3))) // some have no length
			edge := newSegment(line[len(line)-1], at.Vec())
			for i := range 81 {
				dots = append(dots, edge.at(float64(i)/80))
			}
			line = append(line, at.Vec())
		}
		lines = append(lines, line)
	}
	return lines, dots
}

const dotGap = 0.025 / geo.EarthRadiusKm

func TestDistancesAgreeWithBruteForce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		lines, dots := walks(random)
		tree, p := New(lines), scatter(random).Vec()
		least := func(p geo.Vec) float64 {
			gap := math.Inf(1)
			for _, dot := range dots {
				gap = min(gap, p.Gap(dot))
			}
			return gap
		}
		for _, tolerance := range []float64{0, 10 * dotGap, 200 * dotGap} {
			near := tree.Nearest(p, tolerance)
			require.InDelta(t, near.Gap, p.Gap(near.At), 1e-15)
			require.LessOrEqual(t, near.Off, tolerance)
			require.LessOrEqual(t, least(near.At), near.Off+dotGap)
			require.GreaterOrEqual(t, least(p), near.Gap-tolerance-1e-15)
		}
		_, most := p.Farthest(dots)
		require.InDelta(t, most, tree.Farthest(p), 1e-15)
	}
}

func TestMeetsAgreesWithBruteForce(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var seen [2][2]int
	for range 60 {
		lines, dots := walks(random)
		tree := New(lines)
		for range 20 {
			target, balls := geo.Destination(dots[0].Point(), 360*random.Float64(), 30*random.Float64()), make([]Ball, 1+random.IntN(6))
			for i := range balls {
				balls[i].Centre = scatter(random).Vec()
				balls[i].Radius = balls[i].Centre.Gap(target.Vec()) + 10*random.Float64()/geo.EarthRadiusKm
			}
			for spared, got := range []bool{tree.MeetsAll(balls), tree.MeetsAllButOne(balls)} {
				brute := func(grow float64) bool {
					return slices.ContainsFunc(dots, func(dot geo.Vec) bool {
						missed := 0
						for _, b := range balls {
							if dot.Gap(b.Centre) > b.Radius+grow {
								missed++
							}
						}
						return missed <= spared
					})
				}
				if got {
					seen[spared][1]++
					require.True(t, brute(dotGap))
				} else {
					seen[spared][0]++
					require.False(t, brute(0))
				}
			}
		}
	}
	require.Greater(t, min(seen[0][0], seen[0][1], seen[1][0], seen[1][1]), 50, "the cases are one-sided: %v", seen)
}

package region

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
)

func TestDistances(t *testing.T) {
	r := mustParse(t, shapes["edges along parallels"].text)
	nearest, km := r.NearestBorder(lonLat(-105.5, 41.03))
	require.InDelta(t, 0.03*geo.KmPerDegree, km, 0.0004)
	require.InDelta(t, 41, nearest.Lat, 1e-5)
	from := lonLat(-108, 40)
	require.InDelta(t, geo.DistanceKm(from, lonLat(-102, 37))+0.0005, r.FarthestKm(from), 0.0005)
	require.InDelta(t, geo.HalfTurnKm, r.FarthestKm(lonLat(75, -39)), 0, "opposite a point inside")

	_, km = mustParse(t, shapes["north polar cap"].text).NearestBorder(lonLat(180, 89))
	require.InDelta(t, 29*geo.KmPerDegree, km, 0.001, "neither the cut nor the pole is border")
}

func TestDerivedCentre(t *testing.T) {
	require.Less(t, geo.DistanceKm(lonLat(5, 5), mustParse(t, polygonOf(square)).Centre()), 5.0)
	for text, depthKm := range map[string]float64{
		polygonOf(square, hole): 240,
		polygonOf(`[[0,0],[9,0],[9,1],[1,1],[1,8],[9,8],[9,9],[0,9],[0,0]]`):                      55,
		partsOf(`[[0,0],[0.001,0],[0,0.001],[0,0]]`, `[[90,50],[90.001,50],[90,50.001],[90,50]]`): 0.02,
		shapes["cut at the antimeridian"].text:                                                    100,
	} {
		r := mustParse(t, text)
		_, km := r.NearestBorder(r.Centre())
		require.True(t, r.Contains(r.Centre()))
		require.Greater(t, km, depthKm)
	}
}

func TestCentreIsPartOfTheVersion(t *testing.T) {
	text := featureOf(`{"centre":[1,2]}`, polygonOf(square))
	moved, err := Parse([]byte(text), Options{Centre: new(lonLat(3, 4))})
	require.NoError(t, err)
	require.Equal(t, lonLat(3, 4), moved.Centre())
	require.NotEqual(t, mustParse(t, text).Hash(), moved.Hash())
}

// Old verdicts name regions by hash, so the format may change only with its version.
func TestStoredFormat(t *testing.T) {
	stored := mustParse(t, featureOf(`{"centre":[0.5,0.25]}`, polygonOf(`[[0,0],[1,0],[1,1],[0,0]]`))).Encode()
	require.Equal(t, "01 3fd0000000000000 3fe0000000000000 0103 0000 80dac40900 0080dac409",
		fmt.Sprintf("%x %x %x %x %x %x %x", stored[:1], stored[1:9], stored[9:17], stored[17:19], stored[19:21], stored[21:26], stored[26:]))
	for n := range stored {
		_, err := Decode(stored[:n])
		require.Error(t, err)
	}
	stored[0] = 2
	_, err := Decode(stored)
	require.ErrorContains(t, err, "format 2")
}

func FuzzDecode(f *testing.F) {
	for _, c := range shapes {
		f.Add(mustParse(f, c.text).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := Decode(data); err == nil {
			require.Equal(t, data, r.Encode())
		}
	})
}

// Triangles on a coarse grid share corners, edges and parts of edges, and cross off the grid.
// On a grid of centimetres, rounding the crossings bends everything.
func TestUnionOfRandomTriangles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 4000 {
		scale := []int64{3, 1_000_003}[trial%2]
		var polygons []polygon
		var each []ring
		for range 2 + random.IntN(6) {
			corner := func() vertex { return vertex{random.Int64N(7) * scale, random.Int64N(7) * scale} }
			r := ring{corner(), corner(), corner()}
			polygons = append(polygons, polygon{outers: []ring{r}})
			if r.area() < 0 {
				r = r.reversed()
			}
			if r.area() > 0 {
				each = append(each, r)
			}
		}
		rings, _, err := new(overlay).unite(polygons)
		require.NoError(t, err)
		slices.Reverse(polygons)
		again, _, err := new(overlay).unite(polygons)
		require.NoError(t, err)
		require.Equal(t, canonical(rings), canonical(again))

		union := newWinding(canonical(rings))
		for range 40 {
			v, want, near := vertex{random.Int64N(6 * scale), random.Int64N(6 * scale)}, 0, false
			for _, r := range each {
				if turn(r[0], r[1], v) > 0 && turn(r[1], r[2], v) > 0 && turn(r[2], r[0], v) > 0 {
					want = 1
				}
				for a, b := range r.edges() {
					near = near || float64(abs(twiceArea(a, b, v))) < 3*math.Hypot(float64(b.x-a.x), float64(b.y-a.y))
				}
			}
			if got, _ := union.leftOf(v, vertex{v.x + 1, v.y}); got < 0 || got > 1 || got != want && !near {
				t.Fatalf("the union of %v winds %d times round %v", each, got, v)
			}
		}
	}
}

func TestCornersOnANeighboursEdgeLeaveNoCrack(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 50 {
		south, north := 0.4+random.Float64()/5, 0.4+random.Float64()/5
		var along []string
		for _, y := range []float64{0.9, 0.5 + random.Float64()/3, random.Float64() / 3, 0.00001} {
			along = append(along, fmt.Sprintf("[%v,%v]", south+(north-south)*y, y))
		}
		r := mustParse(t, partsOf(
			fmt.Sprintf("[[0,0],[%v,0],[%v,1],[0,1],[0,0]]", south, north),
			fmt.Sprintf("[[1,0],[1,1],%s,[1,0]]", strings.Join(along, ","))))
		_, km := r.NearestBorder(lonLat(0.5, 0.5))
		require.Greater(t, km, 30.0)
	}
}

func BenchmarkParse(b *testing.B) {
	for _, n := range []int{100_000, MaxPoints} {
		var points []string
		for i := range n {
			turn := float64(i) / float64(n)
			p := geo.Destination(lonLat(10, 45), 360*turn, 300+40*math.Sin(turn*2*math.Pi*50)+math.Sin(turn*2*math.Pi*5000))
			points = append(points, fmt.Sprintf("[%.7f,%.7f]", p.Lon, p.Lat))
		}
		text := polygonOf("[" + strings.Join(points, ",") + "," + points[0] + "]")
		stored := mustParse(b, text).Encode()
		b.Run(fmt.Sprint("geojson/", n), func(b *testing.B) {
			for b.Loop() {
				mustParse(b, text)
			}
		})
		b.Run(fmt.Sprint("stored/", n), func(b *testing.B) {
			b.ReportMetric(float64(len(stored))/float64(n), "B/point")
			for b.Loop() {
				_, err := Decode(stored)
				require.NoError(b, err)
			}
		})
	}
}

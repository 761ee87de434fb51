package oracle_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/oracle"
	"regioncheck/lab/world"
)

// arena is one region, as the product and the oracle each read it from the same file.
type arena struct {
	name    string
	geoJSON []byte
	region  *region.Region
	shape   *oracle.Shape
	rings   [][]oracle.Place
	centre  oracle.Place
	spanKm  float64          // from the centre to the farthest corner
	fleet   []world.Verifier // nearest to the centre first
}

func newArena(name string, geoJSON []byte) (*arena, error) {
	r, err := region.Parse(geoJSON, region.Options{})
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", name, err, geoJSON)
	}
	polygons, err := readPolygons(geoJSON)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	a := &arena{
		name: name, geoJSON: geoJSON, region: r, shape: oracle.NewShape(polygons),
		rings: slices.Concat(polygons...), centre: oracle.Place(r.Centre()),
	}
	if !a.shape.Contains(a.centre) {
		return nil, fmt.Errorf("%s: its centre %v is outside\n%s", name, a.centre, geoJSON)
	}
	for _, corner := range slices.Concat(a.rings...) {
		a.spanKm = max(a.spanKm, a.centre.Km(corner))
	}
	a.fleet = slices.SortedFunc(slices.Values(world.Verifiers()), func(v, w world.Verifier) int {
		return cmp.Compare(geo.DistanceKm(r.Centre(), v.Position), geo.DistanceKm(r.Centre(), w.Position))
	})
	return a, nil
}

func loadWorld(t *testing.T) []*arena {
	t.Helper()
	var arenas []*arena
	for _, id := range world.RegionIDs() {
		file, err := world.GeoJSON(id)
		require.NoError(t, err)
		a, err := newArena(id, file)
		require.NoError(t, err)
		arenas = append(arenas, a)
	}
	return arenas
}

func readPolygons(geoJSON []byte) ([]oracle.Polygon, error) {
	var feature struct {
		Geometry struct {
			Type        string         `json:"type"`
			Coordinates jsontext.Value `json:"coordinates"`
		} `json:"geometry"`
	}
	if err := json.Unmarshal(geoJSON, &feature); err != nil {
		return nil, err
	}
	text := feature.Geometry.Coordinates
	if feature.Geometry.Type == "Polygon" {
		text = fmt.Appendf(nil, "[%s]", text)
	}
	var outline outline
	err := json.Unmarshal(text, &outline)
	polygons := make([]oracle.Polygon, len(outline))
	for i, rings := range outline {
		for _, ring := range rings {
			var places []oracle.Place
			for _, p := range ring {
				places = append(places, oracle.Place{Lon: p[0], Lat: p[1]})
			}
			polygons[i] = append(polygons[i], places)
		}
	}
	return polygons, err
}

// outline is a MultiPolygon's coordinates: polygons of rings of longitude and latitude.
type outline [][][][2]float64

// families draw outlines that fit between -1 and 1 each way, with rings left open.
var families = []struct {
	name string
	draw func(*rand.Rand) outline
}{
	{"box", func(*rand.Rand) outline { return outline{{square(1)}} }},
	{"star", func(rng *rand.Rand) outline { return outline{{star(rng, 0, 0, 0.05, 1)}} }},
	{"notches", notches},
	{"holes", holes},
	{"islands", islands},
	{"antimeridian", halves},
	{"pole", polarCap},
}

func square(half float64) [][2]float64 {
	return [][2]float64{{-half, -half}, {half, -half}, {half, half}, {-half, half}}
}

// star has its corners between two distances from its middle, and holds half the nearer one.
func star(rng *rand.Rand, x, y, nearest, farthest float64) [][2]float64 {
	ring := make([][2]float64, int(logUniform(rng, 6, 200)))
	for i := range ring {
		sin, cos := math.Sincos(2 * math.Pi * (float64(i) + 0.8*rng.Float64()) / float64(len(ring)))
		r := uniform(rng, nearest, farthest)
		ring[i] = [2]float64{x + r*cos, y + r*sin}
	}
	return ring
}

// notches is a square with deep cuts in one side, down to a hundred-thousandth of it wide.
func notches(rng *rand.Rand) outline {
	ring := square(1)[:3]
	for x := 0.8; x > -0.9; x -= uniform(rng, 0.2, 1) {
		half := logUniform(rng, 1e-5, 0.08)
		ring = append(ring, [2]float64{x + half, 1}, [2]float64{x, uniform(rng, -0.9, 0.9)}, [2]float64{x - half, 1})
	}
	return outline{{append(ring, [2]float64{-1, 1})}}
}

// holes is a square with holes of all sizes, and an island in some of them.
func holes(rng *rand.Rand) outline {
	o := outline{{square(1)}}
	for _, at := range square(0.5)[rng.IntN(4):] {
		size := logUniform(rng, 1e-3, 0.45)
		o[0] = append(o[0], star(rng, at[0], at[1], size/2, size))
		if rng.IntN(2) == 0 {
			o = append(o, [][][2]float64{star(rng, at[0], at[1], size/10, size/5)})
		}
	}
	return o
}

func islands(rng *rand.Rand) outline {
	o := outline{{star(rng, 0, 0, 0.2, 0.5)}}
	for _, at := range square(0.65) {
		size := logUniform(rng, 1e-3, 0.35)
		o = append(o, [][][2]float64{star(rng, at[0], at[1], size/3, size)})
	}
	return o
}

// halves is two polygons that meet along x = 0.
func halves(rng *rand.Rand) outline {
	var o outline
	for _, side := range []float64{-1, 1} {
		ring := [][2]float64{{0, 1}, {0, -1}}
		for y := -1.0; y < 1; y += uniform(rng, 0.05, 1) {
			ring = append(ring, [2]float64{side * uniform(rng, 0.2, 1), y})
		}
		o = append(o, [][][2]float64{ring})
	}
	return o
}

// polarCap fills the map from side to side, between a zigzag and the top.
func polarCap(rng *rand.Rand) outline {
	ring := [][2]float64{{1, 0}, {1, 1}, {-1, 1}, {-1, 0}}
	for x := -0.9; x < 1; x += uniform(rng, 0.05, 0.5) {
		ring = append(ring, [2]float64{x, uniform(rng, -1, 0.9)})
	}
	return outline{{ring}}
}

// generateArena lays one of the families on the Earth, from a few kilometres to a continent wide,
// with each ring wound either way.
func generateArena(rng *rand.Rand) (*arena, error) {
	family := families[rng.IntN(len(families))]
	o := family.draw(rng)
	height := logUniform(rng, 0.05, 25)
	lat := uniform(rng, height-88, 88-height)
	width := min(40, height*uniform(rng, 0.5, 2)/math.Cos(lat*math.Pi/180))
	lon := uniform(rng, width-180, 180-width)
	if family.name == "pole" {
		pole := oneOf(rng, -1.0, 1)
		lon, width, lat, height = 0, 180, pole*(90-height), pole*height
	}
	for part, rings := range o {
		if family.name == "antimeridian" {
			lon = []float64{180, -180}[part]
		}
		for i, ring := range rings {
			for j, p := range ring {
				ring[j] = [2]float64{sevenPlaces(lon + width*p[0]), sevenPlaces(lat + height*p[1])}
			}
			if rng.IntN(2) == 0 {
				slices.Reverse(ring)
			}
			rings[i] = append(ring, ring[0])
		}
	}
	coordinates, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	return newArena(family.name, fmt.Appendf(nil,
		`{"type":"Feature","properties":{},"geometry":{"type":"MultiPolygon","coordinates":%s}}`, coordinates))
}

func sevenPlaces(degrees float64) float64 { return math.Round(degrees*1e7) / 1e7 }

func uniform(rng *rand.Rand, low, high float64) float64 { return low + (high-low)*rng.Float64() }

func logUniform(rng *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, rng.Float64())
}

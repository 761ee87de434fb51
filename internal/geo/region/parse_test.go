package region

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"regioncheck/internal/geo"
)

const (
	square   = `[[0,0],[10,0],[10,10],[0,10],[0,0]]`
	westHalf = `[[0,0],[5,0],[5,10],[0,10],[0,0]]`
	eastHalf = `[[5,0],[10,0],[10,10],[5,10],[5,7],[5,0]]`
	hole     = `[[4,4],[4,6],[6,6],[6,4],[4,4]]`
)

func polygonOf(rings ...string) string {
	return `{"type":"Polygon","coordinates":[` + strings.Join(rings, ",") + `]}`
}

func partsOf(rings ...string) string {
	return `{"type":"MultiPolygon","coordinates":[[` + strings.Join(rings, "],[") + `]]}`
}

func featureOf(properties, geometry string) string {
	return `{"type":"Feature","properties":` + properties + `,"geometry":` + geometry + `}`
}

func collectionOf(features ...string) string {
	return `{"type":"FeatureCollection","features":[` + strings.Join(features, ",") + `]}`
}

func withCRS(name, object string) string {
	return `{"crs":{"type":"name","properties":{"name":"` + name + `"}},` + object[1:]
}

func mustParse(tb testing.TB, text string) *Region {
	tb.Helper()
	r, err := Parse([]byte(text), Options{})
	require.NoError(tb, err)
	return r
}

func lonLat(lon, lat float64) geo.Point { return geo.Point{Lat: lat, Lon: lon} }

var shapes = map[string]struct {
	text            string
	inside, outside [][2]float64
	borderRings     int
}{
	"clockwise": {
		polygonOf(`[[-75,40],[-75,41],[-74,41],[-74,40],[-75,40]]`),
		[][2]float64{{-74.5, 40.5}}, [][2]float64{{0, 51.5}, {105.5, -40.5}}, 1,
	},
	"edges along parallels": {
		polygonOf(`[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]`),
		[][2]float64{{-105.5, 37.03}}, [][2]float64{{-105.5, 41.03}, {-105.5, 41.000001}}, 1,
	},
	"hole": {polygonOf(square, hole), [][2]float64{{2, 5}, {5, 2}, {4, 2}}, [][2]float64{{5, 5}}, 2},
	"island in a hole": {
		collectionOf(featureOf("null", polygonOf(square, hole)), featureOf("[]", polygonOf(`[[4.8,4.8],[5.2,4.8],[5,5.2],[4.8,4.8]]`))),
		[][2]float64{{5, 5}}, [][2]float64{{4.5, 5}}, 3,
	},
	"hole drawn as a loop of the outer ring": {
		polygonOf(`[[0,0],[5,0],[4,3],[6,3],[5,0],[10,0],[10,10],[0,10],[0,0]]`),
		[][2]float64{{5, 5}}, [][2]float64{{5, 2}}, 2,
	},
	"parts that touch at a corner": {
		partsOf(square, `[[10,10],[12,10],[12,12],[10,10]]`), [][2]float64{{5, 5}, {11.5, 10.5}}, [][2]float64{{11, 9}}, 2,
	},
	"cut at the antimeridian": {
		partsOf(`[[177,-19],[180,-19],[180,-16],[177,-16],[177,-19]]`,
			`[[-179.9999999999999,-18],[-178,-18],[-178,-15],[-180.00000000000006,-15],[-179.9999999999999,-18]]`),
		[][2]float64{{179, -17.5}, {180, -17}, {-180, -17}, {-179, -17}}, [][2]float64{{0, -17.5}, {-179.9, -18.5}, {179.9, -15.5}}, 1,
	},
	"south polar cap": {
		polygonOf(`[[-180,-90],[180,-90],[180,-70],[0,-65],[-180,-70],[-180,-90]]`),
		[][2]float64{{0, -90}, {180, -80}, {60, -80}}, [][2]float64{{60, -55}, {0, 90}}, 1,
	},
	"north polar cap": {
		polygonOf(`[[-180,60],[180,60],[180,90],[-180,90],[-180,60]]`), [][2]float64{{0, 90}, {180, 90}}, [][2]float64{{0, 59}}, 1,
	},
	"wedge to the pole": {
		polygonOf(`[[10,80],[50,80],[50,90],[10,90],[10,80]]`), [][2]float64{{30, 89.99}}, [][2]float64{{-150, 89.99}}, 1,
	},
}

func TestShapes(t *testing.T) {
	for name, c := range shapes {
		t.Run(name, func(t *testing.T) {
			parsed := mustParse(t, c.text)
			r, err := Decode(parsed.Encode())
			require.NoError(t, err)
			require.Equal(t, parsed.Hash(), r.Hash())
			for _, p := range c.inside {
				require.True(t, r.Contains(lonLat(p[0], p[1])), p)
			}
			for _, p := range c.outside {
				require.False(t, r.Contains(lonLat(p[0], p[1])), p)
			}
			require.Len(t, r.Rings(), c.borderRings)
			requireBorderSeparates(t, r)
		})
	}
}

// requireBorderSeparates checks that the rings are closed and that every edge
// has the inside on its left and the outside on its right.
func requireBorderSeparates(t *testing.T, r *Region) {
	t.Helper()
	for _, ring := range r.Rings() {
		require.Less(t, geo.DistanceKm(ring[0], ring[len(ring)-1]), 1e-9)
		for i, b := range ring[1:] {
			middle := ring[i].Vec().Add(b.Vec()).Point()
			ahead := geo.Bearing(middle, b)
			if !r.Contains(geo.Destination(middle, ahead-90, 0.0004)) || r.Contains(geo.Destination(middle, ahead+90, 0.0004)) {
				t.Fatalf("the border at %v does not part inside from outside", middle)
			}
		}
	}
}

func TestOneRegionHoweverWritten(t *testing.T) {
	plain := polygonOf(square)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	want := mustParse(t, plain).Hash()
	for name, text := range map[string]string{
		"clockwise, from another corner": polygonOf(`[[10,10],[10,0],[0,0],[0,10],[10,10]]`),
		"heights and repeated points":    polygonOf(`[[0,0,5],[0,0,6],[10,0,5,null],[10,10,5],[10,10,5],[0,10,5],[0,0,7],[0,0,5]]`),
		"a spike":                        polygonOf(`[[0,0],[10,0],[12,-3],[10,0],[10,10],[0,10],[0,0]]`),
		"a hole and a part of no area":   `{"type":"MultiPolygon","coordinates":[[` + square + `,[[1,1],[2,2],[1,1]]],[[[20,20],[20,20]]],[],[[]]]}`,
		"feature":                        featureOf(`{"name":"Z`+"\xfc"+`rich"}`, plain),
		"byte order mark":                "\uFEFF" + plain + "\r\n",
		"UTF-16":                         utf16,
		"CRS84":                          withCRS("urn:ogc:def:crs:OGC:1.3:CRS84", plain),
		"NAD83":                          withCRS("urn:ogc:def:crs:EPSG::4269", collectionOf(featureOf("{}", plain))),
		"neighbours":                     collectionOf(featureOf("{}", polygonOf(westHalf)), featureOf("{}", polygonOf(eastHalf))),
		"a feature to a line":            featureOf("{}", polygonOf(westHalf)) + "\n" + featureOf("{}", polygonOf(eastHalf)) + "\n",
		"overlapping parts":              partsOf(`[[0,0],[8,0],[3,10],[0,10],[0,0]]`, `[[1,0],[10,0],[10,10],[2,10],[1,0]]`),
		"the same part twice":            partsOf(square, square) + polygonOf(hole),
		"a hole and what fills it":       `{"type":"GeometryCollection","geometries":[` + polygonOf(square, hole) + `,` + polygonOf(hole) + `]}`,
		"another kind of centre":         featureOf(`{"centre":"Springfield"}`, plain),
		"a line left by a repair":        `{"type":"GeometryCollection","geometries":[{"type":"LineString","coordinates":[[10,0],[12,0]]},` + plain + `]}`,
		"record separators":              "\x1e" + featureOf("{}", polygonOf(westHalf)) + "\n\x1e" + featureOf("{}", polygonOf(eastHalf)) + "\n",
		"with a label and a blank":       collectionOf(featureOf("{}", `{"type":"Point","coordinates":[50,50]}`), featureOf("{}", "null"), featureOf("{}", plain)),
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, want, mustParse(t, text).Hash()) })
	}
}

var refusals = map[string]struct{ text, want string }{
	"bow-tie":                 {polygonOf(`[[0,0],[0,1],[1,0],[1,1],[0,0]]`), "crosses itself at [0.5, 0.5]"},
	"bow-tie with a vertex":   {polygonOf(`[[0,0],[0,2],[1,1],[4,-1],[4,3],[1,1],[0,0]]`), "crosses itself at [1, 1]"},
	"twice around":            {polygonOf(`[[0,0],[9,0],[9,9],[0,9],[0,0],[3,1],[1,3],[0,0]]`), "at [0, 0], or goes twice around"},
	"hole outside":            {polygonOf(hole, square), "a hole lies outside"},
	"hole across the edge":    {polygonOf(square, `[[9,4],[11,4],[11,6],[9,6],[9,4]]`), "at [10, 4] a hole lies outside"},
	"uncut":                   {polygonOf(`[[177,-19],[-178,-19],[-178,-16],[177,-16],[177,-19]]`), "cut the polygon at 180°"},
	"stitched across the cut": {polygonOf(`[[179,0],[180,1],[-180,1],[-179,0],[-179,-1],[-180,-2],[180,-2],[179,-1],[179,0]]`), "cut the polygon at 180°"},
	"past 180":                {polygonOf(`[[177,-19],[182,-19],[182,-16],[177,-19]]`), "position 2 is [182, -19]"},
	"metres":                  {polygonOf(`[[500000,4400000],[510000,4400000],[510000,4410000],[500000,4400000]]`), "longitude and latitude in degrees are needed"},
	"projected":               {withCRS("EPSG:3857", polygonOf(square)), "longitude and latitude on WGS 84 are needed"},
	"latitude first":          {polygonOf(`[[37,-109],[37,-102],[41,-102],[37,-109]]`), "longitude first"},
	"not closed":              {featureOf(`{"name":"Ohio"}`, partsOf(square, `[[20,0],[21,0],[21,1]]`)), `feature 1 ("Ohio"), polygon 2, ring 1: the ring is not closed`},
	"null coordinate":         {polygonOf(`[[0,0],[1,null],[1,1],[0,0]]`), "position 2 needs a longitude and a latitude"},
	"quoted coordinate":       {polygonOf(`[[0,0],[1,"0"],[1,1],[0,0]]`), "coordinates/0/1/1 is wrong"},
	"a level missing":         {`{"type":"Polygon","coordinates":` + square + `}`, "a Polygon has a list of rings"},
	"line":                    {`{"type":"LineString","coordinates":` + square + `}`, "is a LineString"},
	"TopoJSON":                {`{"type":"Topology","objects":{"a":{"type":"Polygon","arcs":[[0]]}}}`, "there is no arc 0"},
	"other JSON":              {`{"rings":[]}`, `no "type"`},
	"a list":                  {`[1]`, "the top level has the wrong type"},
	"bad syntax":              {"{\n\"type\": Polygon}", "line 2, column 9"},
	"cut short":               {polygonOf(square)[:40], "unexpected EOF"},
	"empty":                   {"", "no polygon"},
	"no area":                 {polygonOf(`[[0,0],[1,1],[2,2],[0,0]]`), "no polygon"},
	"whole Earth":             {polygonOf(`[[-180,-90],[180,-90],[180,90],[-180,90],[-180,-90]]`), "whole Earth"},
	"centre outside":          {featureOf(`{"centre":[5,5]}`, polygonOf(square, hole)), "is not inside"},
	"centre as text":          {featureOf(`{"centre":["5","5"]}`, polygonOf(square)), "[longitude, latitude]"},
}

func TestRefusals(t *testing.T) {
	for name, c := range refusals {
		t.Run(name, func(t *testing.T) {
			_, err := Parse([]byte(c.text), Options{})
			require.ErrorContains(t, err, c.want)
		})
	}
}

func TestLimits(t *testing.T) {
	var strips, lattice []string
	for i := range 200 {
		y := float64(i) / 100
		strips = append(strips, fmt.Sprintf("[[0,%v],[170,%v],[170,%v],[0,%v]]", y, y, y+0.005, y))
		lattice = append(lattice, fmt.Sprintf("[[-1,%v],[3,%v],[3,%v],[-1,%v]]", y, y, y+0.005, y),
			fmt.Sprintf("[[%v,-1],[%v,3],[%v,3],[%v,-1]]", y, y, y+0.005, y))
	}
	for want, text := range map[string]string{
		"64 MiB":                    strings.Repeat(" ", MaxBytes+1),
		"1000000 objects":           collectionOf(strings.Repeat("{},", maxObjects) + "{}"),
		"1000000 points":            polygonOf("[" + strings.Repeat("[0,0],", 2*MaxPoints) + "[0,0]]"),
		"20000 rings":               partsOf(slices.Repeat([]string{hole}, MaxRings+1)...),
		"polygon 1: too many edges": partsOf("["+strings.Repeat("[0,0],[1,0],[1,1],", 30_000)+"[0,0]]", hole),
		"the limit is 50000":        partsOf(strips...),
		"too many edges":            partsOf(lattice...),
	} {
		_, err := Parse([]byte(text), Options{})
		require.ErrorContains(t, err, want)
	}
}

func TestWhere(t *testing.T) {
	text := []byte(collectionOf(
		featureOf(`{"name":"West","code":8,"centre":[1,2]}`, polygonOf(westHalf)),
		`{"type":"Feature","id":"e","properties":{"name":"East=Ost"},"geometry":`+polygonOf(eastHalf)+`}`,
		featureOf(`{"name":"Broken"}`, polygonOf(`[[0,0],[0,1],[1,0],[1,1],[0,0]]`))))
	for where, west := range map[string]bool{"name=West": true, "code=8": true, "name=East=Ost": false, "id=e": false} {
		r, err := Parse(text, Options{Where: strings.Fields(where)})
		require.NoError(t, err)
		require.Equal(t, west, r.Contains(lonLat(2, 5)))
		require.Equal(t, !west, r.Contains(lonLat(7, 5)))
		require.Equal(t, west, r.Centre() == lonLat(1, 2))
	}
	for where, want := range map[string]string{
		"name=west": `the values are ["West" `, "NAME=West": `the file has ["name" `, "West": "PROPERTY=VALUE", "": `feature 3 ("Broken")`,
	} {
		_, err := Parse(text, Options{Where: strings.Fields(where)})
		require.ErrorContains(t, err, want)
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range shapes {
		f.Add([]byte(c.text))
	}
	for _, c := range refusals {
		f.Add([]byte(c.text))
	}
	for _, data := range squares(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Parse(data, Options{})
		if err != nil {
			return
		}
		stored, err := Decode(r.Encode())
		require.NoError(t, err)
		require.Equal(t, r.Hash(), stored.Hash())
	})
}

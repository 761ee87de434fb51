package region_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// In these, a has two features, and b overlaps the first.
const zonesFile = `{"type": "FeatureCollection", "features": [
{"type": "Feature", "properties": {"name": "b"}, "geometry": {"type": "Polygon", "coordinates": [[[1,1],[3,1],[3,3],[1,3],[1,1]]]}},
{"type": "Feature", "properties": {"name": "a"}, "geometry": {"type": "Polygon", "coordinates": [[[0,0],[2,0],[2,2],[0,2],[0,0]]]}},
{"type": "Feature", "properties": {"name": "a"}, "geometry": {"type": "Polygon", "coordinates": [[[5,5],[9,5],[9,9],[5,9],[5,5]],[[6,6],[8,6],[8,8],[6,8],[6,6]]]}}]}`

func TestZonesKeepTheirNamesAndMayOverlap(t *testing.T) {
	parsed, err := region.ParseZones([]byte(zonesFile), region.Options{NameBy: "name"})
	require.NoError(t, err)
	zones, err := region.DecodeZones(parsed.Encode())
	require.NoError(t, err)
	assert.Equal(t, []any{2, parsed.Hash()}, []any{zones.Len(), zones.Hash()})
	for degrees, name := range map[float64]string{0.5: "a", 1.5: "a", 2.5: "b", 4: "", 5.5: "a", 7: ""} {
		assert.Equal(t, name, zones.At(geo.Point{Lat: degrees, Lon: degrees}), degrees)
	}
}

func TestNoZoneIsPassedOver(t *testing.T) {
	for _, c := range [][3]string{
		{`"name": "b"`, `"title": "b"`, "to name its zone"},
		{`"b"`, `"` + strings.Repeat("b", 129) + `"`, "at most 128 bytes"},
		{`"Polygon", "coordinates": [[[1,1],[3,1],[3,3],[1,3],[1,1]]]`, `"Point", "coordinates": [1,1]`, `the zone "b"`},
	} {
		_, err := region.ParseZones([]byte(strings.Replace(zonesFile, c[0], c[1], 1)), region.Options{NameBy: "name"})
		assert.ErrorContains(t, err, c[2])
	}
}

func FuzzDecodeZones(f *testing.F) {
	zones, err := region.ParseZones([]byte(zonesFile), region.Options{NameBy: "name"})
	require.NoError(f, err)
	for size := range len(zones.Encode()) + 1 {
		f.Add(zones.Encode()[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if zones, err := region.DecodeZones(encoded); err == nil {
			again, err := region.DecodeZones(zones.Encode())
			require.NoError(t, err)
			assert.Equal(t, zones.At(geo.Point{Lat: 1, Lon: 1}), again.At(geo.Point{Lat: 1, Lon: 1}))
		}
	})
}

func zonesOf(t *testing.T, rings ...string) *region.Zones {
	t.Helper()
	var file strings.Builder
	for i, ring := range rings {
		fmt.Fprintf(&file, `{"type":"Feature","properties":{"name":"z%d"},"geometry":{"type":"Polygon","coordinates":[%s]}}`, i, ring)
	}
	zones, err := region.ParseZones([]byte(file.String()), region.Options{NameBy: "name"})
	require.NoError(t, err)
	return zones
}

func boxAt(lon, lat, size float64) string {
	return fmt.Sprintf("[[%[1]v,%[2]v],[%[3]v,%[2]v],[%[3]v,%[4]v],[%[1]v,%[4]v],[%[1]v,%[2]v]]", lon, lat, lon+size, lat+size)
}

func TestAnAreaInDoubtIsInsideItsZone(t *testing.T) {
	const twiceAround = `[[0,4.9],[5.1,4.9],[5.1,5.1],[4.9,5.1],[4.9,0],[10,0],[10,10],[0,10],[0,4.9]]`
	for name, rings := range map[string]string{
		"the outer ring goes twice around it": twiceAround,
		"a hole goes twice around it":         boxAt(-10, -10, 30) + "," + twiceAround,
		"two holes overlap":                   boxAt(0, 0, 10) + "," + boxAt(4.1, 4.1, 1) + "," + boxAt(4.9, 4.9, 1),
		"a hole is outside":                   boxAt(6, 6, 10) + "," + boxAt(4.9, 4.9, 0.2),
	} {
		zones := zonesOf(t, rings)
		assert.Equal(t, "z0", zones.At(geo.Point{Lat: 5, Lon: 5}), name)
		assert.Contains(t, zones.Notes()[0], "repaired by taking in", name)
	}
}

func TestZonesInSeveralLayersNeedOneChosen(t *testing.T) {
	file := []byte(`{"type":"Topology","arcs":[` + boxAt(0, 0, 9) + `,` + boxAt(1, 1, 1) + `],"objects":{
		"outline":{"type":"Polygon","arcs":[[0]],"properties":{"name":"State"}},
		"tribal":{"type":"Polygon","arcs":[[1]],"properties":{"name":"Land"}}}}`)
	_, err := region.ParseZones(file, region.Options{NameBy: "name"})
	require.ErrorContains(t, err, "several layers")
	zones, err := region.ParseZones(file, region.Options{NameBy: "name", Layer: "tribal"})
	require.NoError(t, err)
	assert.Equal(t, 1, zones.Len())
}

func TestZonesThatMayBeOnePageOfSeveralAreRefused(t *testing.T) {
	parse := func(members string) error {
		_, err := region.ParseZones([]byte("{"+members+","+zonesFile[1:]), region.Options{NameBy: "name"})
		return err
	}
	for _, members := range []string{`"hay_mas":true`, `"pagina":1,"paginas":2`, `"総数":"40"`, `"hay_mas":false,"paginas":1`} {
		assert.ErrorContains(t, parse(members), "part of a download", members)
	}
	for _, members := range []string{`"totalFeatures":3,"numberMatched":3,"numberReturned":3`, `"version":2,"name":"2024"`} {
		assert.NoError(t, parse(members), members)
	}
}

func TestZonesThatCannotBeMeantForTheRegionAreRefused(t *testing.T) {
	state, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[`+boxAt(-80, 37, 4)+`]}`), region.Options{})
	require.NoError(t, err)
	inside, neighbour := boxAt(-79, 38, 1), boxAt(-90, 38, 1)
	for _, c := range []struct {
		rings []string
		says  string
	}{
		{[]string{inside}, "[] <nil>"},
		{[]string{boxAt(-80.9, 36.1, 1)}, "[] <nil>"},
		{[]string{boxAt(-100, 20, 40)}, "[] <nil>"},
		{[]string{inside, neighbour}, `[zones that are outside the region: 1, such as "z1"] <nil>`},
		{[]string{neighbour}, "no zone is in the region"},
		{[]string{inside, boxAt(78, 38, 1)}, "another sign"},
		{[]string{inside, boxAt(-79, -39, 1)}, "another sign"},
		{[]string{inside, boxAt(38, -79, 1)}, "swapped"},
	} {
		assert.Contains(t, fmt.Sprint(zonesOf(t, c.rings...).CheckPlacement(state)), c.says, c.rings)
	}
}

package region_test

import (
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

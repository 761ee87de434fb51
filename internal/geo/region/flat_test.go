package region

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	dot      = `[[20,20],[20,20],[20,20],[20,20]]`
	dash     = `[[20,20],[21,20],[22,20],[20,20]]`
	farField = `[[20,20],[21,20],[21,21],[20,20]]`
)

func parseZones(file string, where ...string) (*Zones, error) {
	return ParseZones([]byte(file), Options{NameBy: "name", Where: where})
}

func school(geometry string) string { return featureOf(`{"name":"school"}`, geometry) }

func TestGroundWithNoAreaIsNotDroppedFromAZone(t *testing.T) {
	beside := func(geometry string) string { return collectionOf(school(polygonOf(square)), school(geometry)) }
	const topoSchool = `"properties":{"name":"school"}`
	for name, c := range map[string][2]string{
		"one position":            {beside(polygonOf(dot)), "feature 2 (\"school\") has no polygon with an area"},
		"one position within":     {beside(polygonOf(`[[5,5],[5,5],[5,5],[5,5]]`)), "has no polygon with an area"},
		"rounded to a line":       {beside(polygonOf(dash)), "no area at [20, 20]"},
		"a part":                  {school(partsOf(square, dot)), "polygon 2 has a part with no area"},
		"repeated as a hole":      {beside(polygonOf(farField, farField)), "holes cover the whole"},
		"empty":                   {beside(polygonOf()), "has no polygon with an area"},
		"null":                    {beside("null"), "has no polygon with an area"},
		"a point":                 {beside(`{"type":"Point","coordinates":[20,20]}`), "has no polygon with an area"},
		"a line around the field": {beside(`{"type":"LineString","coordinates":` + farField + `}`), "has no polygon with an area"},
		"simplified away": {`{"type":"Topology","arcs":[` + square + `],"objects":{"a":{"type":"GeometryCollection","geometries":[
			{"type":"Polygon","arcs":[[0]],` + topoSchool + `},{"type":null,"properties":{"name":"other"}}]}}}`, `"other") has no polygon with an area`},
	} {
		_, err := parseZones(c[0])
		assert.ErrorContains(t, err, c[1], name)
	}
}

func TestASliverAtTheEdgeOfAZoneIsNoted(t *testing.T) {
	want, err := parseZones(school(polygonOf(square)))
	require.NoError(t, err)
	for _, file := range []string{
		school(partsOf(square, `[[10,2],[10,3],[10,4],[10,2]]`)),
		school(partsOf(square, `[[10.00001,2],[10.00001,2],[10.00001,2],[10.00001,2]]`)),
		school(polygonOf(square)) + school(polygonOf(`[[10,2],[10.00000001,3],[10,4],[10,2]]`)),
	} {
		zones, err := parseZones(file)
		require.NoError(t, err, file)
		assert.Equal(t, want.Hash(), zones.Hash())
		require.Len(t, zones.Notes(), 1)
		assert.Contains(t, zones.Notes()[0], "ignored parts or holes that have no area: 1")
	}
}

func TestABorderSaysWhatHasNoArea(t *testing.T) {
	const speck = `[[20,20],[20.01,20],[20,20.01],[20,20]]`
	border := polygonOf(square)
	for file, note := range map[string]string{
		partsOf(square, dot):                           "ignored parts or holes that have no area: 1; the first is in feature 1, polygon 2, at [20, 20]",
		border + polygonOf(dash):                       "ignored parts or holes that have no area: 1",
		polygonOf(square, `[[5,5],[5,5],[5,5],[5,5]]`): "ignored parts or holes that have no area: 1",
		border + polygonOf():                           "ignored features that have no geometry: 1",
		border + polygonOf("[]"):                       "ignored features that have no geometry: 1",
		border + polygonOf(speck, speck):               "holes cover the whole",
	} {
		r := mustParse(t, file)
		assert.Equal(t, mustParse(t, border).Hash(), r.Hash())
		require.Len(t, r.Notes(), 1, file)
		assert.Contains(t, r.Notes()[0], note)
	}
	for file, refusal := range map[string]string{
		border + featureOf(`{"circleRadius":2}`, polygonOf(dot)): `is a polygon of no area with a "circleRadius"`,
		border + polygonOf(farField, farField):                   "holes cover the whole",
	} {
		_, err := Parse([]byte(file), Options{})
		assert.ErrorContains(t, err, refusal)
	}
}

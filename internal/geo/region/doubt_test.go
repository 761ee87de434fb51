package region

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAPartWithinAnotherIsNotTakenForLand(t *testing.T) {
	const (
		tiny, atTheEdge = `[[4,4],[4,4.001],[4.001,4],[4,4]]`, `[[0,4],[2,4],[2,6],[0,6],[0,4]]`
		island, across  = `[[4.5,4.5],[5.5,4.5],[5,5.5],[4.5,4.5]]`, `[[8,4],[12,4],[12,6],[8,6],[8,4]]`
	)
	multi := func(parts ...string) string {
		return `{"type":"MultiPolygon","coordinates":[[` + strings.Join(parts, "],[") + `]]}`
	}
	kml := func(ring string) string {
		return `<Polygon><outerBoundaryIs><LinearRing><coordinates>` + ring + `</coordinates></LinearRing></outerBoundaryIs></Polygon>`
	}
	for _, file := range []string{
		multi(square, hole), multi(hole, square), multi(square, tiny), multi(square, atTheEdge),
		`{"type":"Topology","objects":{"a":{"type":"MultiPolygon","arcs":[[[0]],[[1]]]}},"arcs":[` + square + `,` + hole + `]}`,
		`<kml><Placemark><MultiGeometry>` + kml("0,0 9,0 9,9 0,9 0,0") + kml("4,4 6,4 6,6 4,4") + `</MultiGeometry></Placemark></kml>`,
	} {
		_, err := Parse([]byte(file), Options{})
		assert.ErrorContains(t, err, "may be meant as a hole", file)
	}
	for _, file := range []string{multi(square+","+hole, island), multi(square, across), multi(square, square), polygonOf(square) + polygonOf(hole)} {
		mustParse(t, file)
	}
}

func TestNothingThatATopologySaysOfItsRingsIsIgnored(t *testing.T) {
	const part = `{"type":"Polygon","id":"x","arcs":[[0]]}`
	layers := func(objects string) string {
		return `{"type":"Topology","objects":{` + objects + `},"arcs":[` + square + `,` + hole + `]}`
	}
	collection := func(member string) string {
		return `"a":{"type":"GeometryCollection",` + member + `,"geometries":[` + part + `]}`
	}
	tokyo := collection(`"crs":{"properties":{"name":"EPSG:4301"}}`)
	for file, refusal := range map[string]string{
		layers(tokyo): "EPSG:4301",
		layers(`"a":{"type":"Polygon","id":"x","arcs":[[null]]}`):                                                       "numbers of arcs",
		`{"transform":{"scale":[1,1]},` + layers(`"a":` + part)[1:]:                                                     "translate",
		layers(collection(`"holes":[[1]]`)):                                                                             `"holes"`,
		layers(collection(`"arcs":[[1]]`)):                                                                              `"arcs"`,
		layers(`"a":{"type":"Polygon","id":"x","arcs":[[0]],"coordinates":[` + hole + `]}`):                             "keep one",
		layers(`"a":{"type":"GeometryCollection","geometries":[` + part + `,{"id":"x","coordinates":[` + hole + `]}]}`): `no "type"`,
		`{"type":"Polygon","id":"x","coordinates":[` + square + `],"objects":{"a":` + part + `}}`:                       `"objects"`,
	} {
		for _, where := range [][]string{nil, {"id=x"}} {
			_, err := Parse([]byte(file), Options{Where: where})
			assert.ErrorContains(t, err, refusal, file)
		}
	}
	_, err := Parse([]byte(layers(tokyo+`,"b":`+part)), Options{Layer: "b"})
	assert.NoError(t, err)
}

func TestAnAccentMatchesHoweverItIsWritten(t *testing.T) {
	const one, two = "Qu\u00e9bec", "Que\u0301bec"
	const east = `[[20,0],[21,0],[21,1],[20,0]]`
	named := func(name, ring string) string {
		return `{"type":"Feature","properties":{"name":"` + name + `"},"geometry":` + polygonOf(ring) + `}`
	}
	both := named(one, square) + named(two, east)
	for _, name := range []string{one, two} {
		r, err := Parse(zipOf(t, two+".geojson", both), Options{Where: []string{"name=" + name}, Layer: name})
		require.NoError(t, err)
		assert.Equal(t, mustParse(t, both).Hash(), r.Hash())
	}
}

func TestAPartThatBridgesAnothersBayIsLand(t *testing.T) {
	const bay, bridge = `[[0,0],[9,0],[9,9],[6,9],[6,3],[3,3],[3,9],[0,9],[0,0]]`, `[[1,5],[8,5],[8,7],[1,7],[1,5]]`
	together := mustParse(t, `{"type":"MultiPolygon","coordinates":[[`+bay+`],[`+bridge+`]]}`)
	assert.Equal(t, mustParse(t, polygonOf(bay)+polygonOf(bridge)), together)
}

func TestAHoleInAnUnusualFormIsNotFilled(t *testing.T) {
	kml := func(ring string) string {
		return `<MultiGeometry><Polygon><outerBoundaryIs><LinearRing><coordinates>` + ring + `</coordinates></LinearRing></outerBoundaryIs></Polygon></MultiGeometry>`
	}
	with := func(member string) string { return `{"type":"Polygon","coordinates":[` + square + `],` + member + `}` }
	for file, refusal := range map[string]string{
		`<kml><Placemark><MultiGeometry>` + kml("0,0 9,0 9,9 0,9 0,0") + kml("4,4 6,4 6,6 4,4") + `</MultiGeometry></Placemark></kml>`: "meant as a hole",
		with(`"cut":[[{"lng":4,"lat":4},{"lng":6,"lat":4},{"lng":6,"lat":6}]]`):                                                        `"cut"`,
		with(`"cut":[{"x":4,"y":4,"z":0},{"x":6,"y":4,"z":0},{"x":6,"y":6,"z":0}]`):                                                    `"cut"`,
		with(`"holes":[4,4,6,4,6,6]`):         `"holes"`,
		with(`"interiors":"4,4 6,4 6,6 4,4"`): `"interiors"`,
	} {
		_, err := Parse([]byte(file), Options{})
		assert.ErrorContains(t, err, refusal, file)
	}
	for _, member := range []string{
		`"holes":[]`, `"bbox":[0,0,0,9,9,0]`, `"label":{"lng":4,"lat":4}`, `"metadata":[{"year":1,"n":2},{"year":2,"n":3},{"year":3,"n":4}]`,
	} {
		mustParse(t, with(member))
	}
}

func TestAPolygonWithinAnotherOfItsGeometryCollectionIsRefused(t *testing.T) {
	_, err := Parse([]byte(`{"type":"GeometryCollection","geometries":[`+polygonOf(square)+`,`+polygonOf(hole)+`]}`), Options{})
	assert.ErrorContains(t, err, "may be meant as a hole")
}

func TestAnotherDatumIsRefusedUnderAnyUsualName(t *testing.T) {
	for _, member := range []string{
		`"spatialReference":{"wkid":%d}`, `"coordRefSys":"http://www.opengis.net/def/crs/EPSG/0/%d"`, `"coordRefSys":"[EPSG:%d]"`,
		`"CRS":{"type":"name","properties":{"name":"EPSG:%d"}}`, `"srsName":"EPSG:%d"`, `"srid":%d`,
	} {
		file := `{"type":"Polygon","coordinates":[` + square + `],` + member + `}`
		_, err := Parse(fmt.Appendf(nil, file, 4301), Options{})
		assert.ErrorContains(t, err, "4301", member)
		mustParse(t, fmt.Sprintf(file, 4326))
	}
	mustParse(t, `{"type":"Polygon","coordinates":[`+square+`],"spatialReference":null}`)
}

func TestArcsThatDoNotMeetAreRefused(t *testing.T) {
	ringOf := func(arcs string) string {
		return `{"type":"Topology","objects":{"a":{"type":"Polygon","arcs":[[` + arcs + `]]}},"arcs":[[[0,0],[9,0],[9,9]],[[9,9],[0,9],[0,0]],[[5,9],[0,9],[0,0]]]}`
	}
	mustParse(t, ringOf("0,1"))
	_, err := Parse([]byte(ringOf("0,2")), Options{})
	assert.ErrorContains(t, err, "arc 2 does not begin where")
}

func TestTheCoordinateSystemThatMapshaperWritesIsRead(t *testing.T) {
	in := func(system string) string {
		return `{"type":"Topology","metadata":{"proj4":"` + system + `"},"arcs":[` + square + `],"objects":{"a":{"type":"Polygon","arcs":[[0]]}}}`
	}
	for _, system := range []string{"+proj=longlat +datum=WGS84", "+proj=longlat +datum=NAD83 +no_defs", "+proj=longlat +ellps=GRS80 +towgs84=0,0,0,0,0,0,0",
		"+init=epsg:4326", "+title=WGS 84 (long/lat) +proj=longlat +ellps=WGS84 +datum=WGS84 +units=degrees"} {
		mustParse(t, in(system))
	}
	for _, system := range []string{"+init=epsg:4267", "+title=WGS 84 +proj=merc", "+proj=longlat +datum=NAD27", "+proj=merc +datum=WGS84", "+proj=longlat +ellps=GRS80 +towgs84=-199,74,246", "+proj=longlat +datum=WGS84 +pm=paris"} {
		_, err := Parse([]byte(in(system)), Options{})
		assert.ErrorContains(t, err, "on WGS 84 are needed", system)
	}
}

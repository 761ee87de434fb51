package region

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	prjDegrees = `PRIMEM["Greenwich",0],UNIT["Degree",0.017453292519943295]]`
	prjNAD83   = `GEOGCS["GCS_North_American_1983",DATUM["D_North_American_1983",SPHEROID["GRS_1980",6378137,298.257222101]],` + prjDegrees
	prjWGS84   = `GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],`
)

// The refusal that each .prj file gets, if any.
var prjs = map[string]string{
	prjNAD83: "",
	"\uFEFF" + prjWGS84 + prjDegrees + "\r\n":                                                                  "",
	prjNAD83 + `,VERTCS["NAVD_1988",VDATUM["North_American_Vertical_Datum_1988"],UNIT["Meter",1.0]]`:           "",
	`GEOGCS["ETRS89",DATUM["European_Terrestrial_Reference_System_1989",TOWGS84[0,0,0,0,0,0,0]],` + prjDegrees: "",
	`GEOGCS["NAD83(CSRS)v6",DATUM["North_American_Datum_of_1983_CSRS_version_6"],` + prjDegrees:                "",
	`GEOGCRS["WGS 84",
	  ENSEMBLE["World Geodetic System 1984 ensemble", ELLIPSOID["WGS 84",6378137,298.257223563,LENGTHUNIT["metre",1]]],
	  CS[ellipsoidal,2], ANGLEUNIT["degree",0.0174532925199433]]`: "",

	`GEOGCS["Tokyo",DATUM["Tokyo",SPHEROID["Bessel 1841",6377397.155,299.1528128],TOWGS84[-146.414,507.337,680.507,0,0,0,0]],` + prjDegrees:                           `datum "Tokyo"`,
	`GEOGCS["ED50",DATUM["European_Datum_1950",TOWGS84[-87,-98,-121,0,0,0,0]],` + prjDegrees:                                                                          "European_Datum_1950",
	`GEOGCS["NTF (Paris)",DATUM["Nouvelle_Triangulation_Francaise_Paris",TOWGS84[-168,-60,320,0,0,0,0]],PRIMEM["Paris",2.33722917],UNIT["grad",0.01570796326794897]]`: "Nouvelle",
	`GEOGCS["WGS 84",DATUM["Unknown based on WGS 84 ellipsoid"],` + prjDegrees:                                                                                        "Unknown",
	prjWGS84 + `PRIMEM["Paris",2.33722917],UNIT["degree",0.0174532925199433]]`:                                                                                        `meridian "Paris"`,
	prjWGS84 + `PRIMEM["Greenwich",0],UNIT["grad",0.01570796326794897]]`:                                                                                              `unit "grad"`,
	`PROJCS["UTM 13N",` + prjNAD83 + `]`: "PROJCS",
	"":                                   "no .prj file",
}

func TestAShapefileMustSayThatItIsInDegreesOnWGS84(t *testing.T) {
	for prj, refusal := range prjs {
		members := []string{"s.shp", shpOf(shpSquare)}
		if prj != "" {
			members = append(members, "s.prj", prj)
		}
		if _, err := Parse(zipOf(t, members...), Options{}); refusal == "" {
			assert.NoError(t, err, prj)
		} else {
			assert.ErrorContains(t, err, refusal, prj)
		}
	}
}

func FuzzPRJ(f *testing.F) {
	for prj := range prjs {
		f.Add([]byte(prj))
	}
	f.Fuzz(func(t *testing.T, prj []byte) {
		if err := checkPRJ(prj); err != nil {
			require.Less(t, len(err.Error()), 1000)
		}
	})
}

func TestNamesAreReadInTheirCodePage(t *testing.T) {
	const lodz, omsk = "\xa3\xf3d\x9f", "\xce\xec\xf1\xea"
	for _, c := range []struct {
		cpg          string
		driver       byte
		stored, want string
	}{
		{"1250", 0, lodz, "Łódź"}, {"ANSI 1251\r\n", 0, omsk, "Омск"}, {"\uFEFFCP1251", 0xc8, omsk, "Омск"}, {"windows-1250", 0, lodz, "Łódź"},
		{"", 0xc8, lodz, "Łódź"}, {"", 0xc9, omsk, "Омск"}, {"", 0x57, "Łódź", "Łódź"}, {"65001", 0, "Омск", "Омск"},
		{"88592", 0, "\xa3\xf3d\xbc", "Łódź"}, {"OEM 866", 0, "\x8e\xac\xe1\xaa", "Омск"}, {"932", 0, "\x93\x8c\x8b\x9e", "東京"},
	} {
		dbf := []byte(dbfOf(" " + c.stored))
		dbf[29] = c.driver
		file := zipOf(t, "s.shp", shpOf(shpSquare), "s.prj", prjNAD83, "s.dbf", string(dbf), "s.cpg", c.cpg)
		_, err := Parse(file, Options{Where: []string{"NAME=" + c.want}})
		assert.NoError(t, err, "%q %x", c.cpg, c.driver)
	}
}

func TestNoRingOfAKMLFileIsDropped(t *testing.T) {
	const coordinates = "<coordinates>20,0 21,0 21,1 20,0</coordinates>"
	const ring = "<LinearRing>" + coordinates + "</LinearRing>"
	const outer = "<outerBoundaryIs>" + ring + "</outerBoundaryIs>"
	before := func(tag, text string) []byte { return []byte(strings.Replace(kmlSquare, tag, text+tag, 1)) }
	for _, c := range [][3]string{
		{"</outerBoundaryIs>", ring, "2 outer rings"},
		{"</Polygon>", outer, "2 outer rings"},
		{"</Polygon>", ring, "a ring that is not"},
		{"</MultiGeometry>", ring, "a ring that is not"},
		{"</innerBoundaryIs>", coordinates, "a ring that is not"},
		{"</Folder>", "<Placemark>" + ring + "</Placemark>", "feature 2 has a ring"},
		{"</Folder>", "<Polygon>" + outer + "</Polygon>", "outside any Placemark"},
		{"</Folder>", "<placemark><polygon/></placemark>", "outside any Placemark"},
		{"</Folder>", "<NetworkLink><Link><href>islands.kml</href></Link></NetworkLink>", "NetworkLink"},
		{"</Polygon>", "<InnerBoundaryIs>" + ring + "</InnerBoundaryIs>", "a ring that is not"},
		{"</innerBoundaryIs>", "<LineString>" + coordinates + "</LineString>", "a ring that is not"},
		{"</innerBoundaryIs>", "<Polygon>" + outer + "</Polygon>", "a ring that is not"},
		{"</innerBoundaryIs>", "<LinearRing><coordinate>1,1 2,1 2,2 1,1</coordinate></LinearRing>", "a ring that is not"},
		{"</innerBoundaryIs>", "<LinearRing>1,1 2,1 2,2 1,1</LinearRing>", "a ring that is not"},
		{"</MultiGeometry>", "<polygon>" + coordinates + "</polygon>", "a ring that is not"},
		{"</innerBoundaryIs>", "<LinearRing><coordinates>1,1,0, 2,1,0, 2,2,0, 1,1,0</coordinates></LinearRing>", "spaces between positions"},
		{"</innerBoundaryIs>", "<LinearRing><coordinates>1,1 2,1, 2,2 1,2 1,1</coordinates></LinearRing>", "spaces between positions"},
	} {
		_, err := Parse(before(c[0], c[1]), Options{})
		assert.ErrorContains(t, err, c[2], c[:2])
	}
	mustParse(t, string(before("</Polygon>", "<extrude>1</extrude><altitudeMode>clampToGround</altitudeMode>")))
	_, err := Parse(before("</Folder>", "<NetworkLink/>"), Options{Where: []string{"code=8"}})
	assert.NoError(t, err)
	_, err = Parse(before("</SchemaData>", `<SimpleData name="code">9</SimpleData>`), Options{Where: []string{"code=9"}})
	assert.ErrorContains(t, err, `"code" twice`)
	wrapped := before("</MultiGeometry>", "<MultiPolygon><Polygon>"+outer+"</Polygon></MultiPolygon>")
	assert.Len(t, mustParse(t, string(wrapped)).Rings(), 3)
}

func TestOnlyPropertiesMayRepeatAName(t *testing.T) {
	geometry := `"geometry":` + polygonOf(square)
	file := []byte(`{"type":"Feature","properties":{"a":1,"b":"x","a":1,"b":"y","c":{"d":1,"d":2}},` + geometry + `}`)
	_, err := Parse(file, Options{Where: []string{"a=1"}})
	require.NoError(t, err)
	_, err = Parse(file, Options{Where: []string{"b=y"}})
	require.ErrorContains(t, err, `"b" twice`)
	_, err = Parse([]byte(`{"type":"Feature",`+geometry+`,"properties":{"a":1,"a":1},`+geometry+`}`), Options{})
	require.ErrorContains(t, err, "duplicate")
}

func TestALayersNameIsBounded(t *testing.T) {
	long := strings.Repeat("a", maxLayerName+1)
	for _, file := range [][]byte{
		zipOf(t, long+".geojson", polygonOf(square)),
		[]byte(`{"type":"Topology","objects":{"` + long + `":` + topoSquare + `},` + topoArcs + `}`),
	} {
		_, err := Parse(file, Options{})
		assert.ErrorContains(t, err, "over the limit of 1024 bytes")
	}
}

func TestNoRingOfAJSONFileIsDropped(t *testing.T) {
	const rings = `[[[20,0],[21,0],[21,1],[20,0]]]`
	const island = `{"type":"Polygon","coordinates":` + rings + `}`
	beside := func(feature string) string {
		return `{"type":"FeatureCollection","features":[{"type":"Feature","geometry":` + polygonOf(square) + `},` + feature + `]}`
	}
	for file, refusal := range map[string]string{
		beside(`{"type":"Feature","Geometry":` + island + `}`):                                                     "misspelt",
		beside(`{"type":"Feature","coordinates":` + rings + `}`):                                                   `"coordinates"`,
		beside(`{"type":"Feature","geometries":[` + island + `]}`):                                                 `"geometries"`,
		beside(`{"type":"GeometryCollection","geometry":` + island + `}`):                                          `"geometry"`,
		beside(`{"type":"Point","coordinates":` + rings + `}`):                                                     `"coordinates"`,
		polygonOf(square) + `{"type":"FeatureCollection","Features":[` + island + `]}`:                             "misspelt",
		beside(`{"type":"Polygon","coordinates":` + rings + `,"holes":` + rings + `}`):                             `member "holes"`,
		beside(`{"type":"Feature","geometry":{"type":"Polygon","coordinates":` + rings + `,"cut":` + rings + `}}`): `member "cut"`,
		beside(`{"type":"Feature","geometry":` + island + `,"name":"a","less":` + island + `}`):                    `member "less"`,
		beside(`{"type":"Feature","geometry":` + island + `,"wkt":"POLYGON ((1 1, 2 1, 2 2, 1 1))"}`):              `member "wkt"`,
		`{"type":"FeatureCollection","features":[` + island + `],"enclaves":` + rings + `}`:                        `member "enclaves"`,
		polygonOf(square, `[[4,4,6,4,6,6,4,4]]`):                                                                   "has 8 numbers",
		`{"type":"Topology","objects":{"a":` + topoSquare + `,"b":{"arcs":[[2]]}},` + topoArcs + `}`:               `no "type"`,
	} {
		_, err := Parse([]byte(file), Options{})
		assert.ErrorContains(t, err, refusal, file)
	}
	mustParse(t, beside(`{"type":"Feature","geometry":null,"bbox":[1,2,3,4],"coordinates":[1,2]}`))
	mustParse(t, beside(`{"type":"Feature","geometry":`+island+`,"bounds":[[20,0],[21,1]],"label":{"coordinates":[20.5,0.2]}}`))
}

func TestNoRingOfAShapefileIsDropped(t *testing.T) {
	const record = shapeHeader + recordHeader
	for refusal, change := range map[string][2]int{"MultiPatch": {record, 31}, "damaged": {record + polygonHeader, 5}} {
		shp := []byte(shpOf(shpSquare, shpOther))
		shp[change[0]] = byte(change[1])
		_, err := Parse(zipOf(t, "s.shp", string(shp), "s.prj", prjNAD83), Options{})
		assert.ErrorContains(t, err, refusal)
	}
}

func TestNoMemberOfAZipIsTakenForAnother(t *testing.T) {
	wanted, other := polygonOf(square, hole), polygonOf(square)
	for layer, members := range map[string][]string{
		"CO":         {"CO.geojson", wanted, "co.geojson", other},
		"border.kml": {"border.kml", kmlSquare, "border.geojson", other},
		"S":          {"S.shp", shpOf(shpSquare), "S.prj", prjNAD83, "s.shp", shpOf(shpOther), "s.prj", prjNAD83, "s.dbf", dbfOf("*gone")},
		"plain":      {"plain.geojson", wanted, "packed.kmz", "PK"},
		"a":          {"a.geojson", wanted, "esri.json", `{"rings":[[[20,0],[21,0],[21,1],[20,0]]]}`},
	} {
		file := zipOf(t, members...)
		r, err := Parse(file, Options{Layer: layer})
		require.NoError(t, err, layer)
		assert.Equal(t, mustParse(t, wanted).Hash(), r.Hash(), layer)
		if _, err = Parse(file, Options{}); layer != "S" {
			assert.Error(t, err, layer)
		}
	}
	_, err := Parse(zipOf(t, "a.geojson", wanted, "a.geojson", other), Options{})
	assert.ErrorContains(t, err, "two layers named")
}

func TestAStepAcrossTheCutIsNoBand(t *testing.T) {
	for _, ring := range []string{
		`[[177,-19],[180,-19],[180,-19],[-180,-19],[-180,-19],[-178,-19],[-178,-16],[-180,-16],[-180,-16],[180,-16],[180,-16],[177,-16],[177,-19]]`,
		`[[177,-19],[180,-19.000001],[180,-19],[-180,-19],[-180,-19.000001],[-178,-17],[-180,-16.000001],[-180,-16],[180,-16],[180,-16.000001],[177,-19]]`,
		`[[177,-19],[180,-20],[180,-19],[-180,-19],[-180,-18.5],[-178,-17],[-180,-16.5],[-180,-16],[180,-16],[180,-15],[177,-19]]`,
	} {
		_, err := Parse([]byte(polygonOf(ring)), Options{})
		assert.ErrorContains(t, err, "either way around the Earth", ring)
	}
	mustParse(t, polygonOf(`[[-180,10],[-180,10],[180,10],[180,10],[180,20],[-180,20],[-180,20],[-180,10]]`))
}

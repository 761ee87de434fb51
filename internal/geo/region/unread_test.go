package region

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAZipWithAMemberThatIsNotReadNeedsALayer(t *testing.T) {
	item := `{"type":"Feature","id":"x","stac_version":"1.0.0","geometry":` + polygonOf(square) + `}`
	for name, content := range map[string]string{
		"b.gml": "<Polygon/>", "b.xml": "<Polygon/>", "b.gpkg": "SQLite", "b.fgb": "fgb", "b.tab": "!table", "b.gdb/a1.gdbtable": "x", "b.ndjson": item,
		"b.csv": "wkt", "b": "x", "b.shx": "x", "b.json": `{"path":"x"}`, "metadata.json": `{"cut":[` + hole + `]}`,
		"b.txt": "4 4\n6 4\n6 6\n4 4\n", "README": "POLYGON ((1 1, 2 1, 2 2, 1 1))",
		"posts.txt": "NW\t-106\t38\r\nNE\t-105\t38\r\nS\t-105\t37", "dms.txt": "38°30'N 106°W\n38°30'N 105°W\n37°N 105°W\n",
	} {
		file := zipOf(t, "item.json", item, name, content)
		for _, where := range [][]string{nil, {"id=x"}} {
			_, err := Parse(file, Options{Where: where})
			assert.ErrorContains(t, err, `"`+name+`"`)
		}
		_, err := Parse(file, Options{Layer: "item"})
		assert.NoError(t, err, name)
	}
}

func TestWhatComesWithADownloadIsPassedOver(t *testing.T) {
	mustParse(t, string(zipOf(t, "d/", "", "d/s.shp", shpOf(shpSquare), "d/s.shx", shxOf(shapeHeader), "d/s.prj", prjNAD83, "d/s.sbn", "x",
		"d/s.shp.iso.xml", "\uFEFF<?xml version=\"1.0\"?>\n<!-- a\nnote --><gmi:MI_Metadata xmlns:gmi=\"x\"/>", "d/s.xml", "<metadata></metadata>",
		"d/s.VERSION.txt", "5.1.1", "d/s.README.html", "<p>From 2020</p>", "LICENSE", "CC0", "d/.DS_Store", "x", "files/icon.png", "x", "files/logo.bmp", "x",
		"CHANGELOG.txt", "v1, 2019\nv2, 2020\nv3, 2021\n", "datapackage.json", `{"bbox":[1,2,3,4]}`)))
}

func TestOnlyAHarmlessMemberIsPassedOver(t *testing.T) {
	places := func(member string) []string {
		geometry := `"geometry":` + polygonOf(square)
		return []string{
			`{"type":"Polygon","coordinates":[` + square + `],` + member + `}`,
			`{"type":"Feature",` + geometry + `,` + member + `}`,
			`{"type":"FeatureCollection","features":[{"type":"Feature",` + geometry + `}],` + member + `}`,
		}
	}
	for _, value := range []string{
		`true`, `7`, `"words"`, `[4,4,6,4,6,6]`, `"4,4 6,4 6,6"`, `"M4 4L6 4L6 6Z"`, `{"xs":[4,6,6],"ys":[4,4,6]}`, `[{"e":4,"n":4},{"e":6,"n":4},{"e":6,"n":6}]`, `[[1]]`,
		`"_glW_glW?_seK_seK?"`, `"0103000000010000000400000000000000000010400000"`, `{"centre":[5,5],"km":9}`,
	} {
		for _, file := range places(`"cut":` + value) {
			_, err := Parse([]byte(file), Options{})
			assert.ErrorContains(t, err, `member "cut"`, file)
			_, err = Parse([]byte(file), Options{IgnoreMembers: []string{"cut"}})
			assert.NoError(t, err, file)
		}
	}
	for _, member := range []string{
		`"OBJECTID":7`, `"extra":[]`, `"owner":"Land Registry (2020)"`, `"updated":"2020-01-02T03:04:05.678+01:00"`,
		`"licence":"https://example.org/?a=1"`, `"links":[{"rel":"self","href":"x"}]`, `"geometry_name":"the_geom"`,
		`"_umap_options":{"name":"Layer 1"}`, `"columns":{"NAME":"String"}`, `"@id":"https://example.org/a#b"`, `"author":"gis@example.org"`, `"keywords":["state"]`,
	} {
		for _, file := range places(member) {
			mustParse(t, file)
		}
	}
}

func TestADownloadThatSaysItIsCutShortIsRefused(t *testing.T) {
	answer := func(members string) string {
		return `{"type":"FeatureCollection","features":[` + polygonOf(square) + `],` + members + `}`
	}
	for _, members := range []string{
		`"exceededTransferLimit":true`, `"properties":{"exceededTransferLimit":true}`, `"numberMatched":7,"numberReturned":1`, `"totalFeatures":"2"`,
		`"numberReturned":2`, `"numberMatched":"unknown","numberReturned":1,"links":[{"rel":"next"}]`, `"remark":"runtime error: Query timed out"`,
		`"next":"https://example.org/page/two"`, `"next":null,"previous":"https://example.org/"`, `"hasMore":true`, `"context":{"matched":7,"returned":1}`,
		`"total_count":2`, `"total":"2"`, `"count":2`, `"totalResults":2`, `"recordsTotal":2`, `"numFound":2`, `"@odata.count":2`, `"metadata":{"totalCount":2}`,
		`"total_pages":2`, `"has_more":true`, `"nextPageToken":"abc"`, `"metadata":{"next_cursor":"abc"}`,
	} {
		_, err := Parse([]byte(answer(members)), Options{})
		assert.ErrorContains(t, err, "only part of a download", members)
	}
	for _, members := range []string{`"exceededTransferLimit":false`, `"totalFeatures":"unknown"`, `"numberMatched":1,"links":[{"rel":"next"}]`,
		`"count":1,"next":null,"previous":null`, `"context":{"matched":1}`, `"metadata":{"count":1,"status":200}`} {
		mustParse(t, answer(members))
	}
}

func TestConditionsOnDifferentPropertiesNarrow(t *testing.T) {
	province := func(name, code, country, ring string) string {
		return `{"type":"Feature","properties":{"name":"` + name + `","code":"` + code + `","in":"` + country + `"},"geometry":` + polygonOf(ring) + `}`
	}
	file := []byte(province("Washington", "WA", "US", square) + province("Western Australia", "WA", "AU", `[[20,0],[21,0],[21,1],[20,0]]`) +
		province("Utah", "UT", "US", `[[30,0],[31,0],[31,1],[30,0]]`))
	r, err := Parse(file, Options{Where: []string{"code=WA", "in=US"}})
	require.NoError(t, err)
	assert.Equal(t, mustParse(t, polygonOf(square)), r)
	r, err = Parse(file, Options{Where: []string{"code=WA"}})
	require.NoError(t, err)
	assert.Equal(t, []string{`joined 2 features: feature 1 ("Washington"), feature 2 ("Western Australia")`}, r.Notes())
	_, err = Parse(file, Options{Where: []string{"code=WA", "code=UT", "in=AU"}})
	assert.ErrorContains(t, err, `no feature has both "code=UT"`)
}

func TestOnlyAHarmlessKMLElementIsPassedOver(t *testing.T) {
	before := func(tag, text string) string { return strings.Replace(kmlSquare, tag, text+tag, 1) }
	for _, c := range [][3]string{
		{"</innerBoundaryIs>", "<LinearRing><posList>1 1 2 1 2 2 1 1</posList></LinearRing>", "a ring that is not"},
		{"</Polygon>", `<hole href="#h"/>`, "a ring that is not"},
		{"</MultiGeometry>", "<hole>1,1 2,1 2,2 1,1</hole>", `unknown element "hole"`},
		{"</Placemark>", `<hole><p x="1" y="1"/></hole>`, `unknown element "p"`},
		{"</Placemark>", `<hole><x>1</x><y>1</y></hole>`, `unknown element "x"`},
		{"</Placemark>", "<Metadata><Polygon/></Metadata>", "a Polygon in its description"},
		{"</Folder>", "<hole>1,1 2,1 2,2 1,1</hole>", "positions outside any Placemark"},
	} {
		_, err := Parse([]byte(before(c[0], c[1])), Options{})
		assert.ErrorContains(t, err, c[2], c[1])
	}
	mustParse(t, before("</Placemark>", `<visibility>0</visibility><description>1 2 3 4 5 6 7 &lt;b&gt;</description><styleUrl>#s1</styleUrl>
<Style><IconStyle><hotSpot x="1" y="2"/></IconStyle></Style><LookAt><range>9</range></LookAt>`))
	mustParse(t, before("</Folder>", `<description>1 2 3 4 5 6 7</description><GroundOverlay><LatLonQuad><coordinates>1,1 2,1 2,2 1,2</coordinates></LatLonQuad></GroundOverlay>`))
}

func TestAFeatureWithNoGeometryIsNoted(t *testing.T) {
	assert.Equal(t, []string{"ignored features that have no geometry: 1"}, mustParse(t, polygonOf(square)+`{"type":"Feature","geometry":null}`).Notes())
}

func TestAHiddenPlacemarkThatIsUsedIsNoted(t *testing.T) {
	hidden := strings.Replace(kmlSquare, "</Placemark>", "<visibility>0</visibility></Placemark>", 1)
	assert.Contains(t, mustParse(t, hidden).Notes(), "used placemarks that are hidden: 1")
}

func TestAPointWithARadiusIsRefusedAndAnyOtherIsNoted(t *testing.T) {
	const point = `{"type":"Point","coordinates":[50,50]}`
	border := featureOf(`{"name":"border"}`, polygonOf(square))
	for _, circle := range []string{
		featureOf(`{"radius":500}`, point),
		featureOf(`{"subType":"Circle","Radius_km":"0.5"}`, point),
		featureOf(`{"radius":500}`, `{"type":"GeometryCollection","geometries":[`+point+`]}`),
		featureOf(`{}`, `{"type":"Point","coordinates":[50,50],"radius":500}`),
	} {
		file := []byte(collectionOf(border, circle))
		_, err := Parse(file, Options{})
		assert.ErrorContains(t, err, "feature 2 is a Point with a", circle)
		_, err = Parse(file, Options{Where: []string{"name=border"}})
		assert.NoError(t, err, circle)
	}
	labelled := collectionOf(featureOf(`{"radius":500}`, polygonOf(square)), featureOf(`{"radius":null}`, point))
	assert.Contains(t, mustParse(t, labelled).notes, "ignored points, which have no inside: 1")
}

func TestARingAmongPropertiesOrInADescriptionIsRefused(t *testing.T) {
	border := polygonOf(square)
	for _, file := range []string{
		featureOf(`{"holes":[`+hole+`]}`, border),
		featureOf(`{"except":`+polygonOf(hole)+`}`, border),
		featureOf(`{"wkt":"POLYGON ((4 4, 6 4, 6 6, 4 4))"}`, border),
		featureOf(`{"holes":"4,4 6,4 6,6 4,4"}`, border),
		featureOf(`{}`, `{"properties":{"holes":[`+hole+`]},`+border[1:]),
		`{"properties":{"holes":[` + hole + `]},` + collectionOf(border)[1:],
		`{"metadata":{"except":"N4 E4 to N4 E6 to N6 E6"},` + border[1:],
		`{"description":"less 4°30'N 4°E, 4°30'N 6°E, 6°N 6°E",` + border[1:],
		strings.Replace(kmlSquare, "</SchemaData>", `<SimpleData name="less">POLYGON ((1 1, 2 1, 2 2, 1 1))</SimpleData></SchemaData>`, 1),
	} {
		_, err := Parse([]byte(file), Options{})
		assert.ErrorContains(t, err, "part of", file)
	}
	mustParse(t, featureOf(`{"bbox":[[0,0],[10,10]],"seat":"5°30'N 5°E","wards":[1,2,3,4,5,6,7,8],"updated":"2020-01-02 03:04:05"}`, border))
}

func TestATableAmongThePropertiesIsNoRing(t *testing.T) {
	mustParse(t, featureOf(`{"census":[[2000,4301261],[2010,5029196],[2020,5773714]]}`, polygonOf(square)))
	_, err := Parse([]byte(featureOf(`{"less":[[500000,4300000],[510000,4300000],[510000,4400000]]}`, polygonOf(square))), Options{})
	assert.ErrorContains(t, err, "part of")
}

func TestARingInANotationOfItsOwnIsRefused(t *testing.T) {
	for _, ring := range []string{`[4,4,6,4,6,6,4,4]`, `"-4.5/4|6/4|6/6|-4.5/4"`, `"M4 4L6 4L6 6L4 4"`} {
		_, err := Parse([]byte(`{"description":`+ring+`,`+polygonOf(square)[1:]), Options{})
		assert.ErrorContains(t, err, `member "description"`, ring)
	}
	for _, other := range []string{`[1,2,3,4,5,6,7,8]`, `[0,0,0,0,0,0,0,0]`, `12345678123412`} {
		mustParse(t, `{"description":`+other+`,`+polygonOf(square)[1:])
	}
	_, err := Parse([]byte(`{"metadata":{"cut":"M4 4L6 4L6 6"},`+polygonOf(square)[1:]), Options{})
	assert.ErrorContains(t, err, `member "metadata.cut"`, "an open ring is found only by its unknown name")
}

func TestAPropertyThatOnlyLooksLikeARingCanBeIgnored(t *testing.T) {
	const townships = `{"townships":"1N 68W, 2N 68W, 2N 69W"}`
	for _, file := range [][]byte{
		[]byte(featureOf(townships, polygonOf(square))),
		zipOf(t, "a.geojson", featureOf(townships, polygonOf(square))),
		[]byte(`{"type":"Topology","arcs":[` + square + `],"objects":{"a":{"type":"Polygon","arcs":[[0]],"properties":` + townships + `}}}`),
	} {
		_, err := Parse(file, Options{})
		assert.ErrorContains(t, err, `"townships"`)
		_, err = Parse(file, Options{IgnoreMembers: []string{"townships"}})
		assert.NoError(t, err)
	}
}

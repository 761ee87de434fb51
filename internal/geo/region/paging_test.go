package region

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// readAsBoth returns the errors for a collection of one feature and those members, as a border and as zones.
func readAsBoth(members string, ignored ...string) (border, zones error) {
	file := []byte("{" + members + "," + collectionOf(school(polygonOf(square)))[1:])
	_, border = Parse(file, Options{IgnoreMembers: ignored})
	_, zones = ParseZones(file, Options{IgnoreMembers: ignored, NameBy: "name"})
	return border, zones
}

func TestAPageIsRefusedWhereverAndHoweverItSaysSo(t *testing.T) {
	for _, members := range []string{
		`"links":{"self":"https://example.com/z","next":"https://example.com/z?page=2"}`, `"links":{"next":{"href":"x"}}`,
		`"properties":{"has_more":true,"total_count":2}`, `"metadata":{"pagination":{"next":"x"}}`, `"metadata":{"exceededTransferLimit":true}`,
		`"nextUri":"zones-2"`, `"cursor":"abc"`, `"source":[{"query":{"total":2}}]`, `"metadata":{"total":{"value":2}}`, `"total":"1,200"`,
		`"length":2000`, `"metadata":{"length":2000}`, `"hay_mas":true`, `"hay_mas":1`, `"completo":false`, `"metadata":{"paginas":2}`, `"総数":"2000"`, `"count":1,"limit":1`,
		`"links":{"siguiente":{"href":"https://example.com/z"}}`, `"properties":{"suite":"c2Vjb25k"}`,
		`"total":1,"links":[{"rel":"next"}]`, `"total":1,"hay_mas":true`, `"links":[{"name":"next","href":"x"}]`,
		`"links":[{"rel":"siguiente"}]`, `"links":[{"rel":"last"}]`, `"links":[{"rel":"http://www.iana.org/assignments/relation/next"}]`,
		`"metadata":` + strings.Repeat(`{"source":`, 20) + `{"next":"x"}` + strings.Repeat("}", 20),
	} {
		border, zones := readAsBoth(members)
		assert.ErrorContains(t, border, "only part of a download", members)
		assert.ErrorContains(t, zones, "only part of a download", members)
	}
	_, err := Parse([]byte(`{"type":"Topology","has_more":true,"arcs":[`+square+`],"objects":{"a":{"type":"Polygon","arcs":[[0]]}}}`), Options{})
	assert.ErrorContains(t, err, "only part of a download")
}

func TestAnUnknownMemberIsRefusedByItsNameUntilThatIsIgnored(t *testing.T) {
	for members, names := range map[string][]string{
		`"aviso":"resultado parcial"`:                    {"aviso"},
		`"query":"Denver","limit":5`:                     {"limit"},
		`"total":1,"page":1,"per_page":50`:               {"total", "page", "per_page"},
		`"metadata":{"pages":{"total":1},"title":"All"}`: {"metadata.pages"},
		`"properties":{"stand":"May 2020"}`:              {"properties.stand"},
		`"name":{"partial":true}`:                        {"name"},
		`"description":["a",true]`:                       {"description"},
		`"numberMatched":0`:                              {"numberMatched"},
		`"exceededTransferLimit":1`:                      {"exceededTransferLimit"},
		`"links":[{"rel":"siguiente"}]`:                  {"links"},
		`"status":206`:                                   {"status"},
		`"metadata":{"status":"truncated"}`:              {"metadata.status"},
		`"links":["https://example.org/2"]`:              {"links"},
	} {
		border, zones := readAsBoth(members, append([]string{"other", names[0][:3]}, names[1:]...)...)
		assert.ErrorContains(t, border, `has the member "`+names[0]+`", which`, members)
		assert.Equal(t, border, zones)
		border, _ = readAsBoth(members)
		for _, name := range names {
			assert.ErrorContains(t, border, `"`+name+`"`, "one refusal names them all")
		}
		assert.NoError(t, errors.Join(readAsBoth(members, names...)), members)
	}
	assert.NoError(t, errors.Join(readAsBoth(`"metadata":{"a":1,"b":true}`, "metadata")))
}

func TestNoIgnoredMemberLetsAPageThroughThatSaysSo(t *testing.T) {
	for _, members := range []string{
		`"numberMatched":2`, `"totalFeatures":2`, `"exceededTransferLimit":true`, `"properties":{"exceededTransferLimit":true}`,
		`"links":[{"rel":"next"}]`, `"links":[{"rel":"prev"}]`, `"links":[{"rel":"self","href":"https://example.org/items?limit=1&offset=1"}]`,
		`"numberMatched":1,"links":[{"rel":"self","href":"https://example.org/wfs?STARTINDEX=10"}]`,
		`"links":{"self":"https://example.org/items?offset=10"}`, `"links":[{"rel":"http://www.opengis.net/def/rel/ogc/1.0/next"}]`,
	} {
		border, zones := readAsBoth(members, "numberMatched", "totalFeatures", "exceededTransferLimit", "properties", "links")
		assert.ErrorContains(t, border, "the file is only part of a download, as", members)
		assert.ErrorContains(t, zones, "the file is only part of a download, as", members)
	}
}

func TestAnotherCoordinateSystemIsRefusedUnderAnyKnownName(t *testing.T) {
	for name, members := range map[string]string{
		"srs_name": `"srs_name":"EPSG:4301"`, "spatial_reference": `"spatial_reference":{"wkid":4230}`, "proj4": `"proj4":"+proj=longlat +ellps=bessel"`,
		"metadata.crs": `"metadata":{"crs":"EPSG:4301"}`, "metadata.datum": `"metadata":{"datum":"NAD27"}`, "properties.srid": `"properties":{"srid":4230}`,
	} {
		border, zones := readAsBoth(members)
		assert.ErrorContains(t, border, "the "+name+" member names", members)
		assert.ErrorContains(t, zones, "on WGS 84 are needed", members)
		assert.NoError(t, errors.Join(readAsBoth(members, name)), members)
	}
	_, err := Parse([]byte(`{"spatial_reference":{"wkid":4230},`+polygonOf(square)[1:]), Options{})
	assert.ErrorContains(t, err, "on WGS 84 are needed", "on a geometry")
	border, _ := readAsBoth(`"crs":"EPSG:4301"`, "crs")
	assert.ErrorContains(t, border, "on WGS 84 are needed")
}

func TestATotalOutweighsALinkOnlyInABorder(t *testing.T) {
	for _, members := range []string{`"numberMatched":1,"links":[{"rel":"next"}]`, `"numberMatched":1,"links":[{"rel":"siguiente"}]`} {
		border, zones := readAsBoth(members)
		assert.NoError(t, border, members)
		assert.ErrorContains(t, zones, "only part of a download", members)
		assert.NoError(t, errors.Join(readAsBoth(members, "links")), members)
	}
}

func TestWhatServersSayOfAWholeAnswerIsUnderstood(t *testing.T) {
	for server, members := range map[string]string{
		"GDAL":      `"name":"zones","crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:OGC:1.3:CRS84"}},"xy_coordinate_resolution":1e-7,"bbox":[0,0,10,10]`,
		"GeoServer": `"totalFeatures":1,"numberMatched":1,"numberReturned":1,"timeStamp":"2020-01-02T03:04:05.678Z"`,
		"OGC API":   `"numberMatched":1,"links":[{"rel":"self","type":"application/geo+json","title":"This","href":"https://example.com/?f=json","hreflang":"en"}]`,
		"ldproxy":   `"numberReturned":1,"links":[{"rel":"self","href":"https://example.com/items?offset=0"},{"rel":"http://www.opengis.net/def/rel/ogc/1.0/schema"}]`,
		"QGIS":      `"numberMatched":1,"links":[{"rel":"first"},{"rel":"last"}]`,
		"ArcGIS":    `"properties":{"exceededTransferLimit":false}`,
		"Overpass":  `"generator":"overpass-turbo","copyright":"ODbL","timestamp":"2020-01-02T03:04:05Z"`,
		"Nominatim": `"geocoding":{"version":"0.1.0","attribution":"OSM","licence":"ODbL","query":"Denver"}`,
		"USGS":      `"metadata":{"generated":1577934245000,"url":"https://example.com/","title":"All","status":200,"api":"1.10.3","count":1}`,
		"uMap":      `"_umap_options":{"displayOnLoad":true,"browsable":true,"id":7}`,
		"JSON-LD":   `"@context":["https://example.com/c",{"@version":"1.1","next":"hydra:next"}],"updated":"2020-01-02T03:04:05+00:00"`,
		"STAC":      `"links":[{"rel":"root","method":"GET"},{"rel":"enclosure","length":472546},{"rel":"item","templated":true,"profile":["https://example.com/7"]}]`,
		"JSON-FG":   `"geometryDimension":2,"hasZ":false,"xy_coordinate_resolution_place":1e-07,"z_coordinate_resolution_place":0.01`,
		"a CRS URI": `"numberMatched":1,"crs":"http://www.opengis.net/def/crs/OGC/1.3/CRS84"`,
		"a datum":   `"status":"OK","metadata":{"datum":"WGS84","proj4":"+proj=longlat +datum=WGS84"},"spatial_reference":{"wkid":4326}`,
		"Google":    `"id":"projects/x/assets/z","properties":{"system:asset_size":18342}`,
		"uMap 3":    `"rank":0,"properties":{"displayOnLoad":true,"browsable":true,"inCaption":true}`,
		"a script":  `"metadata":{"source_url":"https://example.com/2020","created":"2020-01-02T03:04:05Z","fips":"08","zoom":8}`,
		"JSON:API":  `"links":{"self":"https://example.com/","next":null},"properties":[]`,
	} {
		border, zones := readAsBoth(members)
		assert.NoError(t, border, server)
		assert.NoError(t, zones, server)
	}
}

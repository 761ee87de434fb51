package region

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// zipOf takes names and contents in turn.
func zipOf(tb testing.TB, members ...string) []byte {
	tb.Helper()
	var b bytes.Buffer
	w := zip.NewWriter(&b)
	for member := range slices.Chunk(members, 2) {
		file, err := w.Create(member[0])
		require.NoError(tb, err)
		_, err = file.Write([]byte(member[1]))
		require.NoError(tb, err)
	}
	require.NoError(tb, w.Close())
	return b.Bytes()
}

func gzipOf(tb testing.TB, data []byte) []byte {
	tb.Helper()
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, err := w.Write(data)
	require.NoError(tb, err)
	require.NoError(tb, w.Close())
	return b.Bytes()
}

// shpOf has a polygon record for each list of rings.
func shpOf(records ...[][][2]float64) string {
	shp := append(slices.Clone(shapeMagic), make([]byte, shapeHeader-4)...)
	for i, rings := range records {
		body := append([]byte{5}, make([]byte, 35)...)
		points := slices.Concat(rings...)
		body, _ = binary.Append(body, littleEndian, []int32{int32(len(rings)), int32(len(points))})
		for j := range rings {
			body = littleEndian.AppendUint32(body, uint32(len(slices.Concat(rings[:j]...))))
		}
		body, _ = binary.Append(body, littleEndian, points)
		shp, _ = binary.Append(shp, binary.BigEndian, []int32{int32(i + 1), int32(len(body) / 2)})
		shp = append(shp, body...)
	}
	binary.BigEndian.PutUint32(shp[24:], uint32(len(shp)/2))
	return string(shp)
}

// dbfOf has the column NAME. Each row begins with a space, or a star if it is deleted.
func dbfOf(rows ...string) string {
	dbf := make([]byte, 65)
	dbf[0], dbf[4], dbf[8], dbf[10], dbf[32+16], dbf[64] = 3, byte(len(rows)), 65, 11, 10, '\r'
	copy(dbf[32:], "NAME")
	for i, row := range rows {
		rows[i] = (row + strings.Repeat(" ", 11))[:11]
	}
	return string(dbf) + strings.Join(rows, "")
}

var (
	shpSquare = [][][2]float64{{{4, 4}, {6, 4}, {6, 6}, {4, 6}, {4, 4}}, {{0, 0}, {0, 10}, {10, 10}, {10, 0}, {0, 0}}}
	shpOther  = [][][2]float64{{{20, 0}, {20, 1}, {21, 0}, {20, 0}}}
)

const (
	kmlSquare = `<?xml version="1.0" encoding="ISO-8859-1"?><kml xmlns="http://www.opengis.net/kml/2.2"><Document><Folder>
<Placemark><name>Z` + "\xfc" + `rich</name><ExtendedData><SchemaData><SimpleData name="code">8</SimpleData></SchemaData></ExtendedData>
<MultiGeometry><Point><coordinates>1,1</coordinates></Point><Polygon>
<outerBoundaryIs><LinearRing><coordinates>0,0,0 10,0,0
  10, 10 0,10 0,0</coordinates></LinearRing></outerBoundaryIs>
<innerBoundaryIs><LinearRing><coordinates>4,4 4,6 6,6 6,4 4,4</coordinates></LinearRing></innerBoundaryIs>
</Polygon></MultiGeometry></Placemark></Folder></Document></kml>`
	topoArcs = `"transform":{"scale":[2,2],"translate":[-2,0]},
"arcs":[[[1,0],[5,0],[0,5]],[[1,0],[0,5],[5,0]],[[3,2],[0,1],[1,0],[0,-1],[-1,0]]]`
	topoSquare = `{"type":"GeometryCollection","geometries":[{"type":null},{"type":"Polygon","id":"08","arcs":[[0,-2],[2]]}]}`
)

// squares has the same square with a hole in each format.
func squares(tb testing.TB) map[string][]byte {
	tb.Helper()
	plain := []byte(polygonOf(square, hole))
	packer, err := zstd.NewWriter(nil)
	require.NoError(tb, err)
	return map[string][]byte{
		"gzip":            gzipOf(tb, plain),
		"zstd":            packer.EncodeAll(plain, nil),
		"zipped on a Mac": zipOf(tb, "a/b.GeoJSON", string(plain), "__MACOSX/a/._b.GeoJSON", "\x00\x05", "metadata.json", `{"year":2020}`),
		"KML":             []byte(kmlSquare),
		"KMZ":             zipOf(tb, "doc.kml", kmlSquare),
		"TopoJSON":        []byte(`{"type":"Topology","objects":{"states":` + topoSquare + `},` + topoArcs + `}`),
		"Shapefile":       zipOf(tb, "S.SHP", shpOf(shpOther, shpSquare), "s.dbf", dbfOf("*gone", " here"), "s.prj", prjNAD83),
	}
}

func TestOneRegionInEveryFormat(t *testing.T) {
	want := mustParse(t, polygonOf(square, hole)).Hash()
	for name, data := range squares(t) {
		t.Run(name, func(t *testing.T) { require.Equal(t, want, mustParse(t, string(data)).Hash()) })
	}
}

func TestChoosingInEveryFormat(t *testing.T) {
	want := mustParse(t, polygonOf(square, hole)).Hash()
	shp := shpOf(shpOther, shpSquare)
	layers := []byte(`{"type":"Topology","objects":{"nation":{"type":"Polygon","arcs":[[0,-2]]},"states":` + topoSquare + `},` + topoArcs + `}`)
	for i, c := range []struct {
		data    []byte
		options Options
	}{
		{[]byte(kmlSquare), Options{Where: []string{"name=Zürich", "code=8"}}},
		{zipOf(t, "s.shp", shp, "s.dbf", dbfOf(" Bern", " Z\xfcrich"), "s.prj", prjNAD83), Options{Where: []string{"NAME=Zürich"}}},
		{zipOf(t, "s.shp", shp, "s.dbf", dbfOf(" Bern", " Zürich"), "s.cpg", "UTF-8\r\n", "s.prj", prjNAD83), Options{Where: []string{"NAME=Zürich"}}},
		{zipOf(t, "a.shp", shpOf(shpOther), "b.shp", shpOf(shpSquare), "b.prj", prjNAD83), Options{Layer: "b"}},
		{layers, Options{Layer: "states"}},
		{layers, Options{Where: []string{"id=08"}}},
	} {
		r, err := Parse(c.data, c.options)
		require.NoError(t, err, i)
		require.Equal(t, want, r.Hash(), i)
	}
	_, err := Parse(layers, Options{})
	require.ErrorContains(t, err, `["nation" "states"]: choose one with --layer`)
	_, err = Parse(layers, Options{Where: []string{"id=08", "id=09"}})
	require.ErrorContains(t, err, `no feature has "id=09"`)
}

func TestOtherFilesAreNamed(t *testing.T) {
	shp := shpOf(shpSquare)
	for want, data := range map[string][]byte{
		"one part of a Shapefile": []byte(shp),
		"GeoPackage":              []byte("SQLite format 3\x00"),
		"FlatGeobuf":              []byte("fgb\x03fgb\x00"),
		"if it is GML":            []byte(`<ogr:FeatureCollection/>`),
		"application/pdf":         []byte("%PDF-1.7"),
		"the zip has 0":           zipOf(t, "a.gdb/gdb", ""),
		`PROJCS[\"NAD_1983_UTM`:   zipOf(t, "s.shp", shp, "s.prj", `PROJCS["NAD_1983_UTM_Zone_13N",GEOGCS["GCS_North_American_1983"`),
		"North_American_1927":     zipOf(t, "s.shp", shp, "s.prj", `GEOGCS["GCS_North_American_1927"`),
		"cut short":               zipOf(t, "s.shp", shpOf(shpSquare, shpOther)[:len(shp)]),
		"cannot be unpacked":      gzipOf(t, []byte(polygonOf(square)))[:30],
		"once unpacked":           gzipOf(t, make([]byte, MaxBytes+1)),
		"needs a longitude":       bytes.Replace([]byte(kmlSquare), []byte("4,6"), []byte("NaN,6"), 1),
		"1000000 points": fmt.Appendf(nil, `{"type":"Topology","objects":{"a":{"type":"Polygon","arcs":[[%s0]]}},"arcs":[[%s[0,0]]]}`,
			bytes.Repeat([]byte("0,"), 2000), bytes.Repeat([]byte("[0,0],"), 2000)),
	} {
		_, err := Parse(data, Options{})
		require.ErrorContains(t, err, want)
	}
}

// The checksums of a zip would keep a fuzzer from its members.
func FuzzShapefile(f *testing.F) {
	f.Add(shpOf(shpOther, shpSquare), "", dbfOf(" a", " b"))
	f.Add(shpOf(shpSquare), shxOf(shapeHeader), dbfOf(" a"))
	f.Fuzz(func(t *testing.T, shp, shx, dbf string) {
		if r, err := Parse(zipOf(t, "s.shp", shp, "s.shx", shx, "s.dbf", dbf, "s.prj", prjNAD83), Options{}); err == nil {
			require.True(t, r.Contains(r.Centre()))
		}
	})
}

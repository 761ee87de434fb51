package region

import (
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/gabriel-vasile/mimetype"
	"github.com/klauspost/compress/zstd"
)

const convert = "ogr2ogr -t_srs EPSG:4326 out.geojson FILE"

var errFileTooLarge = fmt.Errorf("the file is over the limit of %d MiB, once unpacked: simplify it, or save the region alone", MaxBytes>>20)

// readFile returns the features of a file in any format that is understood.
func readFile(data []byte) ([]feature, error) {
	if len(data) > MaxBytes {
		return nil, errFileTooLarge
	}
	var packed io.Reader
	var err error
	switch kind := mimetype.Detect(data); {
	case bytes.HasPrefix(data, []byte("PK\x03\x04")):
		return readZip(data)
	case kind.Is("application/gzip"):
		packed, err = gzip.NewReader(bytes.NewReader(data))
	case kind.Is("application/x-bzip2"):
		packed = bzip2.NewReader(bytes.NewReader(data))
	case kind.Is("application/zstd"):
		// A decoder with a concurrency of 1 starts no goroutine, and needs no Close.
		packed, err = zstd.NewReader(bytes.NewReader(data), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBytes))
	default:
		return readPlain(data)
	}
	left := MaxBytes
	if data, err = unpack(packed, err, &left); err != nil {
		return nil, err
	}
	return readPlain(data)
}

// unpack reads what a decompressor gives, if it opened, and takes its length from left.
func unpack(r io.Reader, err error, left *int) ([]byte, error) {
	var data []byte
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(r, int64(*left)+1))
	}
	if *left -= len(data); *left < 0 {
		return nil, errFileTooLarge
	} else if err != nil {
		return nil, fmt.Errorf("the file cannot be unpacked: %w", err)
	}
	return data, nil
}

// readPlain reads a file that is not compressed, or names its format.
func readPlain(data []byte) ([]feature, error) {
	switch kind := mimetype.Detect(data); {
	case bytes.HasPrefix(data, shapeMagic):
		return nil, errors.New("the file is one part of a Shapefile: put the .shp, .shx, .dbf and .prj files in a zip, and give that")
	case bytes.HasPrefix(data, []byte("fgb\x03")):
		return nil, fmt.Errorf("the file is FlatGeobuf: convert it with %s", convert)
	case kind.Is("application/vnd.sqlite3"):
		return nil, fmt.Errorf("the file is a GeoPackage or another SQLite database: convert it with %s", convert)
	case kind.Is("application/x-xz"), kind.Is("application/x-7z-compressed"), kind.Is("application/x-tar"), kind.Is("application/zip"):
		return nil, fmt.Errorf("the file holds a %s archive: unpack it first", kind.Extension())
	}
	text, err := decodeText(data)
	if err != nil {
		return nil, err
	}
	switch start := bytes.TrimLeft(text, " \t\r\n\x1e"); {
	case bytes.HasPrefix(start, []byte("<")):
		return readKML(text)
	case len(start) == 0 || start[0] == '{' || start[0] == '[':
		return readJSON(text)
	}
	return nil, fmt.Errorf("the file is %s, not GeoJSON, TopoJSON, KML or a zipped Shapefile: if it holds polygons, convert it with %s",
		mimetype.Detect(data), convert)
}

// archive is a zip file. What is unpacked from it shares one limit.
type archive struct {
	members map[string]*zip.File // by name in lower case
	left    int
}

// read returns a member, or nil if there is none of that name.
func (a *archive) read(name string) ([]byte, error) {
	member := a.members[strings.ToLower(name)]
	if member == nil {
		return nil, nil
	}
	r, err := member.Open()
	return unpack(r, err, &a.left)
}

// maxLayers limits the boundary files in a zip.
const maxLayers = 100

// readZip reads every boundary file of a zip, each as a layer. A KMZ file is a zip too.
func readZip(data []byte) (features []feature, err error) {
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, fmt.Errorf("the file cannot be unpacked: %w", err)
	}
	a := archive{members: map[string]*zip.File{}, left: MaxBytes}
	var layers []string
	for _, member := range files.File {
		a.members[strings.ToLower(member.Name)] = member
		switch strings.ToLower(path.Ext(member.Name)) {
		case ".shp", ".kml", ".geojson", ".topojson", ".json":
			if !strings.HasPrefix(path.Base(member.Name), "._") { // macOS adds one of these for each file
				layers = append(layers, member.Name)
			}
		}
	}
	if len(layers) == 0 || len(layers) > maxLayers {
		return nil, fmt.Errorf("the zip has %d Shapefiles, KML, GeoJSON or TopoJSON files, and needs 1 to %d: unpack it, and convert the boundary with %s",
			len(layers), maxLayers, convert)
	}
	for _, name := range layers {
		if err := checkLayerName(name); err != nil {
			return nil, err
		}
		found, err := a.readLayer(name)
		if errors.Is(err, errUntyped) && len(layers) > 1 {
			continue // metadata
		} else if err != nil {
			return nil, fmt.Errorf("%.80q: %w", name, err)
		}
		joined := map[string]string{} // so that features share one copy of a name
		for _, f := range found {
			if joined[f.layer] == "" {
				joined[f.layer] = path.Join(strings.TrimSuffix(name, path.Ext(name)), f.layer)
			}
			f.layer = joined[f.layer]
			features = append(features, f)
		}
		if len(features) > maxObjects {
			return nil, errTooManyObjects
		}
	}
	return features, nil
}

func (a *archive) readLayer(name string) ([]feature, error) {
	extension := path.Ext(name)
	if strings.EqualFold(extension, ".shp") {
		return readShapefile(a, strings.TrimSuffix(name, extension))
	}
	data, err := a.read(name)
	if err != nil {
		return nil, err
	}
	return readPlain(data)
}

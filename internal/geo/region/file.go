package region

import (
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/gabriel-vasile/mimetype"
	"github.com/klauspost/compress/zstd"
)

const convert = "ogr2ogr -t_srs EPSG:4326 out.geojson FILE"

var errFileTooLarge = fmt.Errorf("the file is over the limit of %d MiB, once unpacked: simplify it, or save the region alone", MaxBytes>>20)

// readFile returns the features of a file in any format that is understood.
func readFile(data []byte, rules memberRules) ([]feature, error) {
	if len(data) > MaxBytes {
		return nil, errFileTooLarge
	}
	var packed io.Reader
	var err error
	switch kind := mimetype.Detect(data); {
	case bytes.HasPrefix(data, []byte("PK\x03\x04")):
		return readZip(data, rules)
	case kind.Is("application/gzip"):
		packed, err = gzip.NewReader(bytes.NewReader(data))
	case kind.Is("application/x-bzip2"):
		packed = bzip2.NewReader(bytes.NewReader(data))
	case kind.Is("application/zstd"):
		// A decoder with a concurrency of 1 starts no goroutine, and needs no Close.
		packed, err = zstd.NewReader(bytes.NewReader(data), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBytes))
	default:
		return readPlain(data, rules)
	}
	left := MaxBytes
	if data, err = unpack(packed, err, &left); err != nil {
		return nil, err
	}
	return readPlain(data, rules)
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
func readPlain(data []byte, rules memberRules) ([]feature, error) {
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
		return readJSON(text, rules)
	}
	return nil, fmt.Errorf("the file is %s, not GeoJSON, TopoJSON, KML or a zipped Shapefile: if it holds polygons, convert it with %s",
		mimetype.Detect(data), convert)
}

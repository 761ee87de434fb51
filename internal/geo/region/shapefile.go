package region

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// This follows the ESRI Shapefile Technical Description of July 1998, and reads only polygons.

var (
	shapeMagic    = []byte{0, 0, 0x27, 0x0a}
	littleEndian  = binary.LittleEndian
	errCutShort   = errors.New("the Shapefile is damaged or cut short")
	errWrongIndex = errors.New("the Shapefile's .shx does not list each of its shapes once, so it may be of an earlier version: export the Shapefile again")
)

const (
	shapeHeader   = 100
	indexEntry    = 8  // offset and length
	recordHeader  = 8  // number and length
	polygonHeader = 44 // type, box, and the numbers of rings and points

	nullShape = 0 // the type of a record with no geometry
)

func readShapefile(a *archive, shp []byte, stem string) ([]feature, error) {
	files := map[string][]byte{".shp": shp}
	for _, extension := range []string{".shx", ".dbf", ".prj", ".cpg"} {
		var err error
		if files[extension], err = a.readSideFile(stem, extension); err != nil {
			return nil, err
		}
	}
	var wrongSystem error
	if err := checkPRJ(files[".prj"]); err != nil {
		wrongSystem = fmt.Errorf("the Shapefile %.80q: %w", stem, err)
	}
	shapes, err := readShapes(files[".shp"], files[".shx"])
	if err != nil {
		return nil, err
	}
	table, err := readTable(files[".dbf"], files[".cpg"])
	if err != nil {
		return nil, err
	}
	if table != nil && len(table) != len(shapes) {
		return nil, fmt.Errorf("the Shapefile %.80q has %d shapes, but its .dbf has %d rows, so no row can be matched with its shape: export it again, or as GeoJSON",
			stem, len(shapes), len(table))
	}
	var features []feature
	for i, shape := range shapes {
		f := feature{number: i + 1, geometry: shapeRecord{shape, wrongSystem}}
		if table != nil {
			if f.attributes = table[i]; f.properties == nil {
				continue
			}
		}
		features = append(features, f)
	}
	return features, nil
}

// readShapes returns the content of each shape, in the order of the table's rows. The index (.shx) gives that order, since
// an editor that enlarges a shape writes it at the end of the .shp file and leaves the old one in place.
func readShapes(shp, shx []byte) ([][]byte, error) {
	if !isWhole(shp) {
		return nil, errCutShort
	}
	if len(shx) == 0 {
		return readShapesInTurn(shp)
	}
	if !isWhole(shx) || (len(shx)-shapeHeader)%indexEntry != 0 {
		return nil, errCutShort
	}
	if (len(shx)-shapeHeader)/indexEntry > maxObjects {
		return nil, errTooManyObjects
	}
	var shapes [][]byte
	listed, end := map[int]bool{}, shapeHeader
	for entry := range slices.Chunk(shx[shapeHeader:], indexEntry) {
		at := words(entry)
		shape, err := shapeAt(shp, at)
		if err != nil {
			return nil, err
		}
		if listed[at] && littleEndian.Uint32(shape) != nullShape {
			return nil, errWrongIndex
		}
		listed[at], end = true, max(end, at+recordHeader+len(shape))
		shapes = append(shapes, shape)
	}
	if _, err := shapeAt(shp, end); err == nil { // It was written after the index.
		return nil, errWrongIndex
	}
	return shapes, nil
}

// readShapesInTurn reads a file that has no index, which is possible only if its records are numbered in order.
func readShapesInTurn(shp []byte) (shapes [][]byte, err error) {
	for at := shapeHeader; at < len(shp); {
		if len(shapes) == maxObjects {
			return nil, errTooManyObjects
		}
		shape, err := shapeAt(shp, at)
		if err != nil {
			return nil, err
		}
		if int(binary.BigEndian.Uint32(shp[at:])-binary.BigEndian.Uint32(shp[shapeHeader:])) != len(shapes) {
			return nil, errors.New("the Shapefile's shapes are not in order: put its .shx file in the zip too")
		}
		shapes, at = append(shapes, shape), at+recordHeader+len(shape)
	}
	return shapes, nil
}

func shapeAt(shp []byte, at int) ([]byte, error) {
	if at < shapeHeader || at+recordHeader > len(shp) {
		return nil, errCutShort
	}
	content, size := shp[at+recordHeader:], words(shp[at+4:])
	if size < 4 || size > len(content) {
		return nil, errCutShort
	}
	return content[:size], nil
}

// isWhole reports whether a .shp or .shx file is as long as its header says.
func isWhole(file []byte) bool {
	return len(file) >= shapeHeader && bytes.HasPrefix(file, shapeMagic) && words(file[24:]) == len(file)
}

// words reads a length or an offset, which the format counts in 16-bit words, and returns it in bytes.
func words(b []byte) int { return 2 * int(binary.BigEndian.Uint32(b)) }

// shapeRecord is one record of a .shp file.
type shapeRecord struct {
	content []byte
	// wrongSystem matters only for a polygon that is chosen, since a zip may have other layers.
	wrongSystem error
}

func (r shapeRecord) addTo(c *contents, name string) error {
	s := r.content
	switch littleEndian.Uint32(s) {
	case 5, 15, 25: // polygons: plain, with heights, with measures
	case 3, 13, 23:
		c.lines++
		return nil
	case nullShape:
		c.blanks++
		return nil
	case 1, 11, 21, 8, 18, 28:
		c.points++
		return nil
	default:
		return fmt.Errorf("%s is a MultiPatch, or a shape of an unknown type: export it as a polygon", name)
	}
	if r.wrongSystem != nil {
		return r.wrongSystem
	}
	if len(s) < polygonHeader {
		return errCutShort
	}
	count := func(at int) int { return int(littleEndian.Uint32(s[at:])) }
	number := func(at int) float64 { return math.Float64frombits(littleEndian.Uint64(s[at:])) }
	rings, points := count(36), count(40)
	first := polygonHeader + 4*rings
	if first+16*points > len(s) || points > 0 && (rings == 0 || count(polygonHeader) != 0) {
		return errCutShort
	}
	if err := c.reserve(points + rings); err != nil {
		return err
	}
	part := make([][]position, rings)
	for i := range part {
		from, to := count(polygonHeader+4*i), points
		if i+1 < rings {
			to = count(polygonHeader + 4*(i+1))
		}
		if from > to || to > points {
			return errCutShort
		}
		for at := first + 16*from; at < first+16*to; at += 16 {
			part[i] = append(part[i], positionAt(number(at), number(at+8)))
		}
	}
	return c.addParts([][][]position{part}, name, byWinding)
}

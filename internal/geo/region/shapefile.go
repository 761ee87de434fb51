package region

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"golang.org/x/net/html/charset"
)

// This follows the ESRI Shapefile Technical Description of July 1998, and reads only polygons.

var (
	shapeMagic   = []byte{0, 0, 0x27, 0x0a}
	littleEndian = binary.LittleEndian
	errCutShort  = errors.New("the Shapefile is damaged or cut short")

	// prjLikeWGS84 matches the .prj files of the systems in likeWGS84.
	prjLikeWGS84 = regexp.MustCompile(`(?is)^\W*GEO[GD]C.*(WGS.?(19)?84|North.American.(Datum.)?1983|NAD.?(19)?83|ETRS|GDA.?(1994|94|2020)|SIRGAS|NZGD.?2000|JGD.?20)`)
)

const (
	shapeHeader   = 100
	polygonHeader = 44 // type, box, and the numbers of rings and points
)

func readShapefile(a *archive, stem string) ([]feature, error) {
	files := map[string][]byte{}
	for _, extension := range []string{".shp", ".dbf", ".prj", ".cpg"} {
		var err error
		if files[extension], err = a.read(stem + extension); err != nil {
			return nil, err
		}
	}
	if prj := files[".prj"]; len(prj) > 0 && !prjLikeWGS84.Match(prj) {
		return nil, fmt.Errorf("its .prj file begins %.60q, but longitude and latitude on WGS 84 are needed: unpack the zip, and convert the .shp file with %s", prj, convert)
	}
	shp := files[".shp"]
	if len(shp) < shapeHeader || !bytes.HasPrefix(shp, shapeMagic) || 2*int(binary.BigEndian.Uint32(shp[24:])) != len(shp) {
		return nil, errCutShort
	}
	table, err := readTable(files[".dbf"], strings.TrimSpace(string(files[".cpg"])))
	if err != nil {
		return nil, err
	}
	var features []feature
	for i, rest := 0, shp[shapeHeader:]; len(rest) > 0; i++ {
		if i == maxObjects {
			return nil, errTooManyObjects
		}
		if len(rest) < 12 {
			return nil, errCutShort
		}
		end := 8 + 2*int(binary.BigEndian.Uint32(rest[4:]))
		if end < 12 || end > len(rest) || table != nil && i >= len(table) {
			return nil, errCutShort
		}
		f := feature{number: i + 1, geometry: shapeRecord(rest[8:end])}
		rest = rest[end:]
		if table != nil {
			if f.properties = table[i]; f.properties == nil {
				continue
			}
		}
		features = append(features, f)
	}
	return features, nil
}

// shapeRecord is the content of one record of a .shp file.
type shapeRecord []byte

func (s shapeRecord) addTo(c *contents, name string) error {
	switch littleEndian.Uint32(s) {
	case 5, 15, 25: // polygons: plain, with heights, with measures
	case 3, 13, 23:
		c.lines++
		return nil
	default:
		return nil
	}
	if len(s) < polygonHeader {
		return errCutShort
	}
	count := func(at int) int { return int(littleEndian.Uint32(s[at:])) }
	number := func(at int) float64 { return math.Float64frombits(littleEndian.Uint64(s[at:])) }
	rings, points := count(36), count(40)
	first := polygonHeader + 4*rings
	if first+16*points > len(s) {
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

// readTable returns the rows of a dBASE file. A deleted row is nil.
func readTable(dbf []byte, codePage string) ([]map[string]string, error) {
	const block = 32 // the size of the header, and of each column's description
	if len(dbf) == 0 {
		return nil, nil
	} else if len(dbf) < block {
		return nil, errCutShort
	}
	rows, first, width := int(littleEndian.Uint32(dbf[4:])), int(littleEndian.Uint16(dbf[8:])), int(littleEndian.Uint16(dbf[10:]))
	if width == 0 || first+rows*width > len(dbf) {
		return nil, errCutShort
	}
	if rows*max(1, first/block) > maxObjects {
		return nil, errTooManyObjects
	}
	text := func(b []byte) string {
		b, _, _ = bytes.Cut(b, []byte{0})
		encoding, _, _ := charset.DetermineEncoding(b, "text/plain; charset="+codePage)
		decoded, _ := encoding.NewDecoder().Bytes(b) // bad bytes become U+FFFD
		return strings.TrimSpace(string(decoded))
	}
	table := make([]map[string]string, rows)
	for i := range table {
		row := dbf[first+i*width:][:width]
		if row[0] == '*' {
			continue
		}
		table[i], row = map[string]string{}, row[1:]
		for at := block; at+block <= first && dbf[at] != '\r'; at += block {
			size := int(dbf[at+16])
			if size > len(row) {
				return nil, errCutShort
			}
			table[i][text(dbf[at:at+11])], row = text(row[:size]), row[size:]
		}
	}
	return table, nil
}

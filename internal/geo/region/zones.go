package region

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/border"
)

// zonesFormat begins the stored form of zones. No region's format will reach it.
const zonesFormat = 0x81

// maxJoinedZones allows a tenant and the operator a full file each, so that neither's upload can block the other's.
const maxJoinedZones = 2 * api.MaxZones

// Zones is one version of a region's exclusion zones, which may overlap. It never changes, so it is safe for concurrent use.
type Zones struct {
	// names are sorted within each file that they came from, and areas has an entry for each.
	names []string
	areas []*Region
	union *Region
	hash  [32]byte
}

// ParseZones reads a boundary file as zones. The features that have the same value of the property options.NameBy make one zone.
func ParseZones(data []byte, options Options) (*Zones, error) {
	features, err := readChosen(data, options)
	if err != nil {
		return nil, err
	}
	byName, err := groupByName(features, composed(options.NameBy))
	if err != nil {
		return nil, err
	}
	z := &Zones{names: slices.Sorted(maps.Keys(byName))}
	in, points := newReading(doubtIsInside, options), 0
	for _, name := range z.names {
		area, err := in.area(byName[name], Options{})
		if err != nil {
			return nil, fmt.Errorf("the zone %q: %w", name, err)
		}
		if points += area.Points(); points > MaxPoints {
			return nil, errTooLarge
		}
		z.areas = append(z.areas, area)
	}
	z.index()
	return z, nil
}

func groupByName(features []feature, property string) (map[string][]feature, error) {
	byName := map[string][]feature{}
	for _, f := range features {
		switch name := f.properties[property]; {
		case f.wholeLayer:
			return nil, f.geometry.addTo(new(contents), f.label())
		case name == "", f.ambiguous[property]:
			return nil, fmt.Errorf("%s needs one value of the property %.80q to name its zone: choose another with --name-by", f.label(), property)
		case len(name) > api.MaxZoneNameBytes, !utf8.ValidString(name):
			return nil, fmt.Errorf("%s: a zone's name must be at most %d bytes of UTF-8", f.label(), api.MaxZoneNameBytes)
		default:
			byName[name] = append(byName[name], f)
		}
	}
	if len(byName) == 0 || len(byName) > api.MaxZones {
		return nil, fmt.Errorf("the file has %d zones, and must have from 1 to %d", len(byName), api.MaxZones)
	}
	return byName, nil
}

func (z *Zones) index() {
	union := &Region{sites: new(sites)}
	for _, area := range z.areas {
		union.rings = append(union.rings, area.rings...)
		union.lines = append(union.lines, area.lines...)
	}
	union.inside = newWinding(union.rings)
	union.border = border.New(union.lines)
	z.union = union
	z.hash = sha256.Sum256(z.Encode())
}

// Encode returns the stored form: the byte 0x81, the number of zones, and each one's name and Region.Encode. The number,
// and the length before each of the others, is a varint.
func (z *Zones) Encode() []byte {
	b := binary.AppendUvarint([]byte{zonesFormat}, uint64(len(z.names)))
	for i, name := range z.names {
		b = codec.AppendBytes(codec.AppendBytes(b, name), z.areas[i].Encode())
	}
	return b
}

// JoinZones returns the stored form of the zones of two uploads. It decodes no geometry.
func JoinZones(first, second []byte) ([]byte, error) {
	var entries []byte
	total := 0
	for _, encoded := range [...][]byte{first, second} {
		in := codec.NewReader(encoded)
		in.Require(in.Below(256) == zonesFormat)
		for range readCount(&in, 1, api.MaxZones) {
			name := in.Bytes()
			entries = codec.AppendBytes(codec.AppendBytes(entries, name), in.Bytes())
			total++
		}
		if err := in.Close(); err != nil {
			return nil, fmt.Errorf("stored zones: %w", err)
		}
	}
	return append(binary.AppendUvarint([]byte{zonesFormat}, uint64(total)), entries...), nil
}

// IsZones tells the stored form of zones from that of a region.
func IsZones(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == zonesFormat }

// DecodeZones reads what Encode wrote.
func DecodeZones(data []byte) (*Zones, error) {
	z, in := new(Zones), codec.NewReader(data)
	in.Require(in.Below(256) == zonesFormat)
	for range readCount(&in, 1, maxJoinedZones) {
		z.names = append(z.names, string(in.Bytes()))
		area, err := Decode(in.Bytes())
		if err != nil {
			return nil, err
		}
		z.areas = append(z.areas, area)
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("stored zones: %w", err)
	}
	z.index()
	return z, nil
}

// Hash is the SHA-256 of Encode, and names this version of the zones.
func (z *Zones) Hash() [32]byte { return z.hash }

// Len is the number of zones.
func (z *Zones) Len() int { return len(z.names) }

// Notes say what ParseZones repaired or ignored.
func (z *Zones) Notes() (notes []string) {
	for i, area := range z.areas {
		for _, note := range area.notes {
			notes = append(notes, fmt.Sprintf("the zone %q: %s", z.names[i], note))
		}
	}
	return notes
}

// Union is all the zones as one area, with no centre or hash. Where zones overlap it keeps their inner borders, so its
// distances are true only from outside.
func (z *Zones) Union() *Region { return z.union }

// At returns the name of the first zone that holds p, or nothing.
func (z *Zones) At(p geo.Point) string {
	if !z.union.Contains(p) {
		return ""
	}
	return z.names[slices.IndexFunc(z.areas, func(area *Region) bool { return area.Contains(p) })]
}

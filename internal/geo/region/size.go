package region

import (
	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
)

// The bytes of memory for each stored point, each point of the traced border and each ring, with their indexes.
const (
	vertexBytes = 52
	tracedBytes = 72
	ringBytes   = 400
)

// Footprint is about the most memory that the region takes, in bytes.
func (r *Region) Footprint() (size int) {
	for _, ring := range r.rings {
		size += ringBytes + vertexBytes*len(ring)
	}
	for _, line := range r.lines {
		size += tracedBytes * len(line)
	}
	return size
}

// zoneBytes is the memory of a zone beside its rings: its sites, its name and the roots of its indexes.
const zoneBytes = 6 << 10

// Footprint is about the most memory that the zones take, in bytes. Each is indexed by itself, and again in the union.
func (z *Zones) Footprint() int { return 2*z.union.Footprint() + zoneBytes*len(z.areas) }

// CentreOf returns the centre of a region that Encode wrote, without decoding the rest.
func CentreOf(encoded []byte) geo.Point {
	in := codec.NewReader(encoded)
	in.Below(256) // the format's version
	return geo.Point{Lat: in.Float(), Lon: in.Float()}
}

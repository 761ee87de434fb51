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

// CentreOf returns the centre of a region that Encode wrote, without decoding the rest.
func CentreOf(encoded []byte) geo.Point {
	in := codec.NewReader(encoded)
	in.Below(256) // the format's version
	return geo.Point{Lat: in.Float(), Lon: in.Float()}
}

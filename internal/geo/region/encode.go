package region

import (
	"encoding/binary"
	"fmt"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
)

const formatVersion = 1

// Encode returns the stored form, whose SHA-256 is a verdict's region_hash:
//
//  1. The format, as the byte 1.
//  2. The centre's latitude and longitude, as big-endian 64-bit floats.
//  3. The number of rings, as a varint.
//  4. For each ring, its number of vertices as a varint, and then each one's longitude and latitude as zigzag varints.
//     Those are in units of 10⁻⁷ degree, as the step from the vertex before. The very first is from 0, 0.
//
// Rings have the inside on their left, start at their least vertex, do not repeat it, and are sorted. So files that differ
// only in winding, order, starting points or repeated points have the same stored form.
func (r *Region) Encode() []byte {
	b := codec.AppendFloat(codec.AppendFloat([]byte{formatVersion}, r.centre.Lat), r.centre.Lon)
	b = binary.AppendUvarint(b, uint64(len(r.rings)))
	var last vertex
	for _, ring := range r.rings {
		b = binary.AppendUvarint(b, uint64(len(ring)))
		for _, v := range ring {
			b = binary.AppendVarint(binary.AppendVarint(b, v.x-last.x), v.y-last.y)
			last = v
		}
	}
	return b
}

// Decode reads what Encode wrote. It does not look for crossings again: check
// Hash against a trusted one if the bytes come from elsewhere.
func Decode(data []byte) (*Region, error) {
	in := codec.NewReader(data)
	if version := in.Below(256); version != formatVersion {
		return nil, fmt.Errorf("stored region has format %d, and this program reads format %d", version, formatVersion)
	}
	centre := geo.Point{Lat: in.Float(), Lon: in.Float()}
	var rings []ring
	var last vertex
	left := min(MaxPoints, len(data)/2)
	for range readCount(&in, 1, MaxRings) {
		r := make(ring, readCount(&in, 3, left))
		left -= len(r)
		for i := range r {
			last = vertex{readCoordinate(&in, last.x, mapEast), readCoordinate(&in, last.y, mapNorth)}
			r[i] = last
		}
		rings = append(rings, r)
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("stored region: %w", err)
	}
	r, err := build(rings)
	if err == nil {
		err = r.setCentre(centre)
	}
	if err != nil {
		return nil, fmt.Errorf("stored region: %w", err)
	}
	return r, nil
}

func readCount(in *codec.Reader, least, most int) int {
	n := in.Uvarint()
	if n < uint64(least) || n > uint64(most) {
		in.Require(false)
		return 0
	}
	return int(n)
}

// readCoordinate undoes the zigzag of binary.AppendVarint, and takes that step.
func readCoordinate(in *codec.Reader, from, limit int64) int64 {
	zigzag := in.Uvarint()
	to := from + (int64(zigzag>>1) ^ -int64(zigzag&1))
	in.Require(-limit <= to && to <= limit)
	return to
}

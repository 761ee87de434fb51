package codec

import (
	"encoding/binary"
	"math"
)

// A decimal is a varint whose low bits count its decimal places. The rest are its digits, with the sign in the lowest.
const (
	placesBits = 3
	// notDecimal in place of that count says that all 64 bits of the number follow.
	notDecimal = 1<<placesBits - 1
	mostDigits = 1 << 40
)

var powersOfTen = [notDecimal]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

// decimalOf returns the shortest decimal that gives exactly f, or notDecimal.
func decimalOf(f float64) uint64 {
	size := math.Abs(f)
	for places, power := range powersOfTen {
		if digits := math.Round(size * power); digits < mostDigits && digits/power == size {
			return (uint64(digits)<<1|math.Float64bits(f)>>63)<<placesBits | uint64(places)
		}
	}
	return notDecimal
}

// AppendDecimal appends f exactly. A number that a person wrote, such as 205 or 39.74, takes a few bytes. Any other takes nine.
func AppendDecimal(b []byte, f float64) []byte {
	decimal := decimalOf(f)
	if b = binary.AppendUvarint(b, decimal); decimal == notDecimal {
		return AppendFloat(b, f)
	}
	return b
}

// Decimal reads what AppendDecimal wrote, and refuses any other spelling of the same number.
func (r *Reader) Decimal() (f float64) {
	decimal := r.Uvarint()
	if places := decimal & notDecimal; places == notDecimal {
		f = r.Float()
	} else if f = float64(decimal>>(placesBits+1)) / powersOfTen[places]; decimal>>placesBits&1 != 0 {
		f = -f
	}
	r.Require(decimalOf(f) == decimal)
	return f
}

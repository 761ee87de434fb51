// Package codec writes and reads the fields of the binary formats of challenges, records and the ledger.
// Numbers are big-endian, and a field of variable length has its length in front as a varint.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed means that the bytes are cut short, too long, or hold an impossible value.
var ErrMalformed = errors.New("malformed")

// AppendBytes appends a field of variable length.
func AppendBytes[T ~string | []byte](b []byte, field T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// AppendUvarints appends each number as a varint.
func AppendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendFloat appends all 64 bits of f.
func AppendFloat(b []byte, f float64) []byte {
	return binary.BigEndian.AppendUint64(b, math.Float64bits(f))
}

// AppendBool appends one byte.
func AppendBool(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

// Flag returns the bit if set is true, and otherwise zero.
func Flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Reader reads fields in turn. After a failure every read gives zeros, and Close tells.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a reader whose results may share memory with b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Require fails the reader unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.rest, r.failed = nil, true
	}
}

// Take reads a field of a known length, without a copy.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.rest, r.failed = nil, true
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

// Fill reads a field of the length of into.
func (r *Reader) Fill(into []byte) { copy(into, r.Take(uint64(len(into)))) }

// Bytes reads a field of variable length.
func (r *Reader) Bytes() []byte { return r.Take(r.Uvarint()) }

// Len is how many bytes are left.
func (r *Reader) Len() int { return len(r.rest) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(uint64(len(r.rest))) }

// Below reads one byte, which must be less than limit.
func (r *Reader) Below(limit int) int {
	b := r.Take(1)
	if len(b) == 0 || int(b[0]) >= limit {
		r.Require(false)
		return 0
	}
	return int(b[0])
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Below(2) == 1 }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Float reads what AppendFloat wrote.
func (r *Reader) Float() float64 { return math.Float64frombits(r.Uint64()) }

// Uvarint reads a varint in its shortest form.
func (r *Reader) Uvarint() uint64 {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		r.rest = rest[1:]
		return uint64(rest[0])
	}
	value, n := binary.Uvarint(r.rest)
	if r.Require(n == 1 || n > 1 && r.rest[n-1] != 0); r.failed {
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

// Close returns ErrMalformed if a read failed or bytes are left.
func (r *Reader) Close() error {
	if r.failed || len(r.rest) > 0 {
		return ErrMalformed
	}
	return nil
}

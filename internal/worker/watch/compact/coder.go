// Package compact holds many small values as binary records, which take a quarter of the memory that their structs do, have no
// pointers for the collector to follow, and are stored as they are.
package compact

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"sync"

	"regioncheck/internal/base/codec"
)

// A Value lists its fields to a Coder, which either writes or reads each. The list is the format of a stored record: add
// to it only with a new version of whatever stores it.
type Value[T any] interface {
	*T
	Code(c *Coder)
}

// A Coder writes or reads one record.
type Coder struct {
	// onTime, if set, is given each time before it is written.
	onTime  func(*int64)
	reading bool
	out     []byte
	in      codec.Reader
	// lastMs is the last time that was not zero.
	lastMs int64
}

var coders = sync.Pool{New: func() any { return new(Coder) }}

// Encode returns a value's record.
func Encode[T any, V Value[T]](value V) []byte {
	c := coders.Get().(*Coder)
	defer coders.Put(c)
	*c = Coder{out: c.out[:0]}
	value.Code(c)
	return bytes.Clone(c.out)
}

// Decode replaces a value with that of a record.
func Decode[T any, V Value[T]](record []byte, value V) error {
	c := coders.Get().(*Coder)
	defer coders.Put(c)
	*c = Coder{reading: true, out: c.out, in: codec.NewReader(record)}
	*value = *new(T)
	value.Code(c)
	return c.in.Close()
}

// SkipRest lets a value read only the first fields of another's record.
func (c *Coder) SkipRest() { c.in.Rest() }

// Int codes a number.
func Int[N int | int64 | uint64](c *Coder, n *N) {
	if c.reading {
		zigzag := c.in.Uvarint()
		*n = N(int64(zigzag>>1) ^ -int64(zigzag&1))
	} else {
		c.out = binary.AppendVarint(c.out, int64(*n))
	}
}

// Time codes milliseconds, in few bytes if they are zero or near the record's last time.
func (c *Coder) Time(ms *int64) {
	if c.onTime != nil {
		c.onTime(ms)
	}
	if !c.Has(*ms != 0) {
		return
	}
	step := *ms - c.lastMs
	Int(c, &step)
	c.lastMs += step
	if c.reading {
		*ms = c.lastMs
	}
}

// Has codes whether some fields follow, and returns that.
func (c *Coder) Has(present bool) bool {
	c.Bool(&present)
	return present
}

// Bool codes a flag.
func (c *Coder) Bool(set *bool) {
	if c.reading {
		*set = c.in.Bool()
	} else {
		c.out = codec.AppendBool(c.out, *set)
	}
}

// Float codes all 64 bits.
func (c *Coder) Float(f *float64) {
	if c.reading {
		*f = c.in.Float()
	} else {
		c.out = codec.AppendFloat(c.out, *f)
	}
}

// Array codes bytes of a fixed length.
func (c *Coder) Array(b []byte) {
	if c.reading {
		c.in.Fill(b)
	} else {
		c.out = append(c.out, b...)
	}
}

// Address codes one that may be the zero value.
func (c *Coder) Address(a *netip.Addr) {
	if c.reading {
		c.in.Require(a.UnmarshalBinary(c.in.Bytes()) == nil)
	} else {
		encoded, _ := a.AppendBinary(make([]byte, 0, 16)) // It never fails.
		c.out = codec.AppendBytes(c.out, encoded)
	}
}

// Text codes a string.
func Text[S ~string](c *Coder, s *S) {
	if c.reading {
		*s = S(c.in.Bytes())
	} else {
		c.out = codec.AppendBytes(c.out, string(*s))
	}
}

// List codes the length of a list, and returns it. The caller then codes each item, in at least one byte.
func List[L ~[]T, T any](c *Coder, list *L) int {
	length := len(*list)
	Int(c, &length)
	if c.reading && length != 0 {
		sound := length > 0 && length <= c.in.Len()
		if c.in.Require(sound); sound {
			*list = make(L, length)
		}
	}
	return len(*list)
}

// Pointer codes whether one is set, and returns that. The caller then codes what it points to.
func Pointer[T any](c *Coder, p **T) bool {
	if c.Has(*p != nil) && c.reading {
		*p = new(T)
	}
	return *p != nil
}

// Tail is Pointer for the end of a record. One that is not set takes no room, so the record is as it was before it had a tail.
func Tail[T any](c *Coder, p **T) bool {
	if c.reading && c.in.Len() > 0 {
		*p = new(T)
	}
	return *p != nil
}

// EachTime visits every time in a value, and may change it.
func EachTime(value interface{ Code(*Coder) }, visit func(ms *int64)) {
	value.Code(&Coder{onTime: visit})
}

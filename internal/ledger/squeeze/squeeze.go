// Package squeeze shortens entries of the log on their way between replicas. It gives back the same bytes, whatever they are.
//
// A general compressor would let anyone who sees packets' sizes test guesses at a subject. So this one leaves out only what a save
// repeats of itself, and the region and verifiers that an earlier save of the same tenant has had in the same entry.
package squeeze

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
)

// Feature guards the use of this encoding.
var Feature = version.Since(version.V4, "shorter entries between replicas")

// An encoding is the size of the data, and then steps. Each begins with a number, whose lowest bits say what the rest of it means.
const (
	plain    = iota // so many bytes follow
	kept            // the same, and they become the next part
	recalled        // the part with that number
	stepBits = 2
)

// MostBytes is more than the entries of any message hold.
const MostBytes = 64 << 20

type span = challenge.Span

type part struct {
	span
	tenant int // the number of the part that names it, or -1 for that part itself
}

type encoder struct {
	data, out []byte
	done      int // how much of data has been encoded
	parts     []part
	numbers   map[uint64]int // by a part's hash
}

var (
	encoders = sync.Pool{New: func() any { return &encoder{numbers: map[uint64]int{}} }}
	seed     = maphash.MakeSeed()
)

// Append appends the encoding of an entry's data.
func Append(b, data []byte) []byte {
	e := encoders.Get().(*encoder)
	e.data, e.done, e.out = data, 0, binary.AppendUvarint(b, uint64(len(data)))
	if command, err := entry.DecodeCommand(data); err == nil && command.Kind == entry.KindSave {
		e.saves()
	}
	e.plainUpTo(len(data))
	b = e.out
	clear(e.numbers)
	e.data, e.out, e.parts = nil, nil, e.parts[:0]
	encoders.Put(e)
	return b
}

// saves walks over the proposals as entry.Logged does. If it went astray, the encoding would only be longer.
func (e *encoder) saves() {
	r := codec.NewReader(e.data[entry.HeaderSize:])
	field := func(r *codec.Reader, end int) span {
		size := len(r.Bytes())
		return span{From: end - r.Len() - size, To: end - r.Len()}
	}
	var layout challenge.Layout
	for r.Len() > 0 {
		r.Take(uint64(len(wire.ChallengeID{})))
		r.Uint64()
		name, subject, body := field(&r, len(e.data)), field(&r, len(e.data)), field(&r, len(e.data))
		r.Uvarint()
		record := codec.NewReader(e.of(body))
		record.Take(1) // its format, which the challenge follows
		terms := field(&record, body.To)
		if name.From == name.To || !layout.Find(e.of(terms)) {
			continue
		}
		within := func(s span) span { return span{From: terms.From + s.From, To: terms.From + s.To} }
		tenant := e.share(name, -1)
		named, number := subject.From < subject.To && bytes.Equal(e.of(subject), e.of(within(layout.Subject))), len(e.parts)
		if named {
			e.keep(part{subject, tenant})
		}
		if e.share(within(layout.Region), tenant); named {
			e.recall(within(layout.Subject), number)
		}
		for _, pick := range layout.Picks[:layout.PickCount] {
			e.share(within(pick), tenant)
		}
	}
}

func (e *encoder) of(s span) []byte { return e.data[s.From:s.To] }

// share encodes a span that its tenant's other saves may have too, and returns the number of that part.
func (e *encoder) share(s span, tenant int) int {
	hash := maphash.Bytes(seed, e.of(s)) + uint64(tenant)
	if n, seen := e.numbers[hash]; seen && e.parts[n].tenant == tenant && bytes.Equal(e.of(e.parts[n].span), e.of(s)) {
		e.recall(s, n)
		return n
	}
	e.numbers[hash] = len(e.parts)
	e.keep(part{s, tenant})
	return len(e.parts) - 1
}

func (e *encoder) keep(p part) {
	e.plainUpTo(p.From)
	e.out, e.done = append(binary.AppendUvarint(e.out, uint64(p.To-p.From)<<stepBits+kept), e.of(p.span)...), p.To
	e.parts = append(e.parts, p)
}

func (e *encoder) recall(s span, number int) {
	e.plainUpTo(s.From)
	e.out, e.done = binary.AppendUvarint(e.out, uint64(number)<<stepBits+recalled), s.To
}

func (e *encoder) plainUpTo(end int) {
	if end > e.done {
		e.out = append(binary.AppendUvarint(e.out, uint64(end-e.done)<<stepBits+plain), e.data[e.done:end]...)
		e.done = end
	}
}

// Decode reads what Append wrote, unless that is over so many bytes. The result shares no memory with b.
func Decode(b []byte, most int) ([]byte, error) {
	r := codec.NewReader(b)
	size := r.Uvarint()
	if size > uint64(most) {
		return nil, codec.ErrMalformed
	}
	data := make([]byte, 0, size)
	var parts [][]byte
	for r.Len() > 0 {
		var next []byte
		switch step := r.Uvarint(); step % (1 << stepBits) {
		case plain:
			next = r.Take(step >> stepBits)
		case kept:
			next = r.Take(step >> stepBits)
			parts = append(parts, next)
		case recalled:
			if number := step >> stepBits; number < uint64(len(parts)) {
				next = parts[number]
			}
		}
		if len(next) == 0 || len(data)+len(next) > int(size) {
			return nil, codec.ErrMalformed
		}
		data = append(data, next...)
	}
	r.Require(len(data) == int(size))
	return data, r.Close()
}

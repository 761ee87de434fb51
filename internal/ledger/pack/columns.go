package pack

import (
	"bytes"
	"encoding/binary"
	"math"

	"regioncheck/internal/base/codec"
)

// The columns of a block. Each is compressed alone, so that like stands next to like.
const (
	colKind   = iota // how each verdict is stored
	colSeq           // differences
	colTime          // differences
	colWhole         // verdicts that are not split
	colSize          // of challenges and reports
	colTerms         // what a tenant's challenges have in common
	colRegion        // name and hash
	colRandom        // nonces, keys and signatures
	colIssued        // differences
	colSubject
	colContext
	colHint
	colAddress
	colPick    // places in the block's list of verifiers
	colListing // that list
	colClock   // differences from the same verifier's last
	colWord    // statuses, discards and outcomes
	colSlow    // the high half of each round trip
	colFast    // the low half
	colRadius  // what the round trip does not predict
	colRest    // the judgement's figures
	// A pack of version 1 lacks these, which hold the records that are stored as pieces.
	colPieces
	colText
	columns
)

// A splitter moves a record of format 1 to 3 between its body and the columns, in either
// direction, so that one walk defines both. It has its own account of the layout, since
// what it has written must stay readable whatever becomes of package record.
type splitter struct {
	joining bool
	// Splitting reads body and writes out. Joining reads in and writes joined.
	body   codec.Reader
	out    [columns][]byte
	in     [columns]codec.Reader
	joined []byte

	issuedMs  uint64
	verifiers []pick
	places    map[string]int
}

// A pick is a verifier's name, listing and run as they are encoded, and its clock less the time of issue.
type pick struct {
	encoded []byte
	place   int // from 1, or 0 if it is new to the block
	offset  uint64
}

const (
	listingBytes   = 12
	runBytes       = 8
	signatureBytes = 64
)

func (s *splitter) from(col int) *codec.Reader {
	if s.joining {
		return &s.in[col]
	}
	return &s.body
}

func (s *splitter) to(col int) *[]byte {
	if s.joining {
		return &s.joined
	}
	return &s.out[col]
}

func (s *splitter) fixed(col, size int) []byte {
	to := s.to(col)
	*to = append(*to, make([]byte, size)...)
	moved := (*to)[len(*to)-size:]
	s.from(col).Fill(moved)
	return moved
}

func (s *splitter) number(col int) uint64 {
	n := s.from(col).Uvarint()
	*s.to(col) = binary.AppendUvarint(*s.to(col), n)
	return n
}

func (s *splitter) field(col int) []byte {
	field := s.from(col).Bytes()
	*s.to(col) = codec.AppendBytes(*s.to(col), field)
	return field
}

// known leaves out bytes that the record has had before.
func (s *splitter) known(b []byte) {
	if s.joining {
		s.joined = append(s.joined, b...)
		return
	}
	found := make([]byte, len(b))
	s.body.Fill(found)
	s.body.Require(bytes.Equal(found, b))
}

func appendDifference(b []byte, n, from uint64) []byte {
	d := n - from
	return binary.AppendUvarint(b, d<<1^-(d>>63))
}

func readDifference(r *codec.Reader, from uint64) uint64 {
	d := r.Uvarint()
	return from + (d>>1 ^ -(d & 1))
}

// near stores a number as its difference from a guess.
func (s *splitter) near(col int, guess uint64) (n uint64) {
	if s.joining {
		n = readDifference(&s.in[col], guess)
		s.joined = binary.AppendUvarint(s.joined, n)
	} else {
		n = s.body.Uvarint()
		s.out[col] = appendDifference(s.out[col], n, guess)
	}
	return n
}

// split adds a record to the columns, or changes nothing and returns false.
func (s *splitter) split(body []byte, subject string) bool {
	before := s.out
	s.body = codec.NewReader(body)
	issuedMs, named, picks := s.walk()
	if s.body.Close() != nil || string(named) != subject {
		s.out = before
		return false
	}
	s.remember(issuedMs, picks)
	return true
}

// join returns the next record.
func (s *splitter) join() (body []byte, subject string) {
	s.joined = make([]byte, 0, 1200)
	issuedMs, named, picks := s.walk()
	s.remember(issuedMs, picks)
	return s.joined, string(named)
}

func (s *splitter) remember(issuedMs uint64, picks []pick) {
	s.issuedMs = issuedMs
	for _, p := range picks {
		if p.place > 0 {
			s.verifiers[p.place-1] = p
		} else if s.verifiers = append(s.verifiers, p); !s.joining {
			s.places[string(p.encoded)] = len(s.verifiers)
		}
	}
}

func (s *splitter) walk() (issuedMs uint64, subject []byte, picks []pick) {
	s.fixed(colTerms, 1)
	s.number(colSize)
	format := s.fixed(colTerms, 1+8)[0]
	s.fixed(colRandom, 8)
	issuedMs = s.near(colIssued, s.issuedMs)
	s.number(colTerms)
	speed := math.Float64frombits(binary.BigEndian.Uint64(s.fixed(colTerms, 8)))
	s.field(colTerms)
	s.field(colRegion)
	s.fixed(colRegion, 32)
	subject = s.field(colSubject)
	s.fixed(colRandom, 32)
	s.field(colContext)
	has := s.fixed(colWord, 1)[0]
	if has&1 != 0 {
		s.fixed(colHint, 16)
	}
	if has&2 != 0 {
		s.fixed(colContext, 32) // the commitment to data
	}
	if format == 1 {
		s.field(colAddress)
	} else {
		for range min(s.number(colWord), math.MaxUint8) {
			s.field(colAddress)
			s.fixed(colAddress, 1)
		}
	}
	s.fixed(colTerms, 3)
	picks = make([]pick, s.fixed(colWord, 1)[0])
	for i := range picks {
		picks[i] = s.pick(issuedMs)
	}
	for _, p := range picks {
		s.fixed(colWord, 1)
		var micros uint32
		if s.number(colSize) > 0 {
			micros = s.report(p.encoded)
		}
		s.fixed(colWord, 1)
		s.radius(micros, speed)
	}
	s.fixed(colWord, 4)
	if s.joining {
		s.joined = append(s.joined, s.in[colRest].Bytes()...)
	} else {
		s.out[colRest] = codec.AppendBytes(s.out[colRest], s.body.Rest())
	}
	return issuedMs, subject, picks
}

func readListing(r *codec.Reader) []byte {
	encoded := append(codec.AppendBytes(nil, r.Bytes()), make([]byte, listingBytes+runBytes)...)
	r.Fill(encoded[len(encoded)-listingBytes-runBytes:])
	return encoded
}

func (s *splitter) pick(issuedMs uint64) (p pick) {
	if s.joining {
		if p.place = int(min(s.in[colPick].Uvarint(), uint64(len(s.verifiers)))); p.place > 0 {
			p.encoded = s.verifiers[p.place-1].encoded
		} else {
			p.encoded = readListing(&s.in[colListing])
		}
		s.joined = append(s.joined, p.encoded...)
	} else {
		p.encoded = readListing(&s.body)
		if p.place = s.places[string(p.encoded)]; p.place == 0 {
			s.out[colListing] = append(s.out[colListing], p.encoded...)
		}
		s.out[colPick] = binary.AppendUvarint(s.out[colPick], uint64(p.place))
	}
	var guess uint64
	if p.place > 0 {
		guess = s.verifiers[p.place-1].offset + issuedMs*1e6
	}
	p.offset = s.near(colClock, guess) - issuedMs*1e6
	return p
}

// report leaves out the name and the run, which are the pick's. It returns the round trip.
func (s *splitter) report(pick []byte) (micros uint32) {
	s.fixed(colWord, 2)
	s.known(pick[len(pick)-runBytes:])
	micros = uint32(binary.BigEndian.Uint16(s.fixed(colSlow, 2))) << 16
	micros |= uint32(binary.BigEndian.Uint16(s.fixed(colFast, 2)))
	s.field(colAddress)
	s.known(pick[:len(pick)-listingBytes-runBytes])
	s.fixed(colRandom, signatureBytes)
	return micros
}

// radius stores the verifier's position error in metres, plus 1, and the bits in which the
// radius differs from what that and the round trip predict. With 0 the prediction is 0.
func (s *splitter) radius(micros uint32, speed float64) {
	// Each conversion stops a processor from fusing two operations into one with other bits.
	km := float64(float64(float64(micros)*1000) / 2e6 * speed * 1.006)
	predict := func(code uint64) uint64 {
		if code == 0 {
			return 0
		}
		return math.Float64bits(km + float64(float64(code-1)/1000))
	}
	if s.joining {
		r := &s.in[colRadius]
		guess := predict(r.Uvarint())
		s.joined = binary.BigEndian.AppendUint64(s.joined, guess^r.Uvarint())
		return
	}
	var code uint64
	bits := s.body.Uint64()
	if metres := math.Round((math.Float64frombits(bits) - km) * 1000); bits != 0 && metres >= 0 && metres < 1e9 {
		code = uint64(metres) + 1
	}
	s.out[colRadius] = codec.AppendUvarints(s.out[colRadius], code, bits^predict(code))
}

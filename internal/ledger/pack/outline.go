package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/wire"
)

// An outline is what packing knows of a record of format 4 to 6. It is read without package record, since that would
// take as long as all the rest of packing, and since what a pack holds must stay readable whatever becomes of it.
type outline struct {
	region, subject, context []byte
	outcome                  api.Outcome
	issuedMs                 uint64
	// hashed is the part of the terms that the challenge's id covers.
	hashed []byte
	// pieces say how each part of the record is best stored.
	pieces []piece

	body []byte
	r    codec.Reader
}

// Format 5 differs only in its judgement, and in a tag after that. Format 6 adds parts to each report.
const compactFormat, taggedFormat, partsFormat = 4, 5, 6

// The flags of the terms, of the picks, and of a measurement.
const (
	hasData, isSlot, hasExpect, hasNearKm, hasDevice = 1, 2, 4, 8, 16
	hasExtras                                        = 128
	wideRuns                                         = 2
	hasHealth, hasDisc                               = 0x40, 0x80
)

// The forms of a report.
const (
	sameAddress = iota + 1
	newAddress
	wholeReport
)

var outcomes = [...]api.Outcome{api.Inconclusive, api.Confirmed, api.Rejected}

// read reports whether the body has the layout of format 4. The outline then shares memory with it.
func (o *outline) read(body []byte) bool {
	o.body, o.r, o.pieces = body, codec.NewReader(body), o.pieces[:0]
	format := o.r.Below(256)
	if format < compactFormat || format > partsFormat {
		return false
	}
	size := o.r.Uvarint()
	start := o.at()
	picks := o.terms()
	o.r.Require(uint64(o.at()-start) == size)
	for range picks {
		o.measurement(format)
	}
	head := o.r.Below(256)
	o.r.Require(head%4 < len(outcomes))
	o.outcome = outcomes[head%4%len(outcomes)]
	if format == compactFormat || o.outcome != api.Confirmed {
		o.skip(1) // the reason
	}
	o.end(textPiece)
	o.r.Rest()
	o.end(randomPiece)
	return o.r.Close() == nil
}

// id returns that of the record's challenge.
func (o *outline) id() wire.ChallengeID { return challengeID(o.issuedMs, o.hashed) }

func challengeID(issuedMs uint64, terms []byte) (id wire.ChallengeID) {
	binary.BigEndian.PutUint64(id[:], issuedMs<<16)
	sum := sha256.Sum256(terms)
	copy(id[6:], sum[:])
	return id
}

func (o *outline) at() int { return len(o.body) - o.r.Len() }

// end makes a piece of all the bytes that have been read since the previous piece.
func (o *outline) end(kind pieceKind) { o.pieces = append(o.pieces, piece{o.at(), kind}) }

func (o *outline) skip(size int) { o.r.Take(uint64(size)) }

func (o *outline) skipDecimal() {
	const notDecimal = 7
	if o.r.Uvarint() == notDecimal {
		o.skip(8)
	}
}

func (o *outline) terms() (picks int) {
	start := o.at()
	o.skip(1)
	o.end(commonPiece)
	o.skip(8)
	// Only the first two bytes of the time differ among the records of some seconds.
	o.pieces = append(o.pieces, piece{o.at() + 2, randomPiece})
	o.issuedMs = o.r.Uvarint()
	o.r.Uvarint()
	o.skipDecimal()
	o.r.Bytes()
	o.region = o.r.Bytes()
	o.skip(32)
	o.end(commonPiece)
	o.subject = o.r.Bytes()
	o.end(textPiece)
	o.skip(32)
	o.end(randomPiece)
	o.context = o.r.Bytes()
	o.skip(1)
	o.hashed = o.body[start:o.at()]
	slot := o.options()
	picks = o.picks(slot)
	if !slot {
		o.hashed = o.body[start:o.at()]
	}
	return picks
}

// options reads the fields that an ask may leave out.
func (o *outline) options() (slot bool) {
	const commitmentBytes = 32
	has := o.r.Below(256)
	if has&hasData != 0 {
		o.skip(commitmentBytes)
	}
	if has&hasExpect != 0 {
		for range min(o.r.Uvarint(), uint64(o.r.Len())) {
			o.r.Bytes()
			o.skip(1)
		}
	}
	if has&hasNearKm != 0 {
		o.skipDecimal()
	}
	if has&hasDevice != 0 {
		for range 3 {
			o.skipDecimal()
		}
	}
	if has&hasExtras != 0 {
		o.r.Bytes()
	}
	return has&isSlot != 0
}

func (o *outline) picks(slot bool) (count int) {
	count, size := o.r.Below(256)%16, listingBytes+4
	if o.r.Below(256)&wideRuns != 0 {
		size += 4
	}
	o.end(textPiece)
	for range count {
		o.r.Bytes()
		o.skip(size)
		if o.end(commonPiece); slot {
			o.r.Uvarint()
			o.end(textPiece)
		}
	}
	return count
}

func (o *outline) measurement(format int) {
	head := o.r.Below(256)
	if head&hasHealth != 0 {
		o.skip(1)
	}
	if head&hasDisc != 0 {
		o.skipDecimal()
	}
	switch form := head >> 4 % 4; form {
	case sameAddress, newAddress:
		o.end(commonPiece)
		if o.r.Uvarint(); form == newAddress {
			o.r.Bytes()
		}
		if o.skip(signatureBytes); format == partsFormat {
			for range bits.OnesCount(uint(o.r.Below(256))) {
				o.r.Bytes()
			}
		}
		o.end(randomPiece)
	case wholeReport:
		o.r.Bytes()
		o.end(textPiece)
	}
}

package challenge

import (
	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
)

// A Span is the offsets of some bytes' start and end.
type Span struct{ From, To int }

// A Layout has spans of a challenge's body, in their order there.
type Layout struct {
	// Region has the fields that a tenant's asks for one region have in common.
	Region  Span
	Subject Span
	// Each of the first PickCount has a verifier's name, listing and run.
	Picks     [api.MaxVerifiers]Span
	PickCount int
}

// Find finds them in a body of CurrentFormat, and reports whether it could. It is far quicker than Decode, and checks far less.
func (l *Layout) Find(body []byte) bool {
	r := codec.NewReader(body)
	at := func() int { return len(body) - r.Len() }
	r.Require(r.Below(256) == CurrentFormat)
	r.Take(uint64(len(Terms{}.Random)))
	r.Uvarint()
	l.Region.From = at()
	_, _, _, _ = r.Uvarint(), r.Decimal(), r.Bytes(), r.Bytes()
	r.Take(uint64(len(Terms{}.RegionHash)))
	l.Region.To = at()
	subject := r.Bytes()
	l.Subject = Span{at() - len(subject), at()}
	_, _, _ = r.Take(uint64(len(sig.PublicKey{}))), r.Bytes(), r.Take(1)

	has := r.Below(256)
	skipOptional(&r, has)
	l.PickCount = r.Below(256) % (1 << sparesShift)
	runBytes := uint64(4)
	if r.Below(2*wideRuns)&wideRuns != 0 {
		runBytes = 8
	}
	r.Require(l.PickCount <= api.MaxVerifiers)
	for i := range min(l.PickCount, api.MaxVerifiers) {
		l.Picks[i].From = at()
		_, _ = r.Bytes(), r.Take(uint64(len(ListingID{}))+runBytes)
		if l.Picks[i].To = at(); has&isSlot != 0 {
			r.Uvarint()
		}
	}
	return r.Close() == nil
}

func skipOptional(r *codec.Reader, has int) {
	if has&hasData != 0 {
		r.Take(dataproof.CommitmentSize)
	}
	if has&hasExpect != 0 {
		readExpect(r)
	}
	if has&hasNearKm != 0 {
		r.Decimal()
	}
	if has&hasDevice != 0 {
		_, _, _ = r.Decimal(), r.Decimal(), r.Decimal()
	}
	if has&hasExtras != 0 {
		r.Bytes()
	}
}

package rpc

import (
	"math"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/credit"
)

// KindCredit is a coordinator's claim, whose reply is a grant. It is sent only under cluster version 2.
const KindCredit Kind = 72

// mostCredit is more than any count, rate or time of a claim or a grant, and keeps their sums from overflowing.
const mostCredit = 1 << 48

// appendAmounts rounds up, since a rate of 0 is no limit.
func appendAmounts(b []byte, amounts ...float64) []byte {
	for _, amount := range amounts {
		b = codec.AppendUvarints(b, uint64(min(math.Ceil(max(amount, 0)), mostCredit-1)))
	}
	return b
}

func readAmount(r *codec.Reader) float64 {
	amount := r.Uvarint()
	r.Require(amount < mostCredit)
	return float64(amount)
}

// EncodeClaim returns the request of KindCredit.
func EncodeClaim(c credit.Claim) []byte {
	return appendAmounts(codec.AppendUvarints(nil, c.Client), c.Demand, float64(c.Reserved), float64(c.Waiting), c.Capacity)
}

// DecodeClaim reads what EncodeClaim wrote.
func DecodeClaim(payload []byte) (credit.Claim, error) {
	r := codec.NewReader(payload)
	next := func() float64 { return readAmount(&r) }
	c := credit.Claim{Client: r.Uvarint(), Demand: next(), Reserved: int(next()), Waiting: int(next()), Capacity: next()}
	return c, r.Close()
}

// EncodeGrant returns the reply to KindCredit.
func EncodeGrant(g credit.Grant) []byte {
	return appendAmounts(nil, g.Rate, g.Ceiling, g.Capacity, float64(g.Window), float64(g.Throughput), float64(g.Delay), float64(g.Queue))
}

// DecodeGrant reads what EncodeGrant wrote.
func DecodeGrant(payload []byte) (credit.Grant, error) {
	r := codec.NewReader(payload)
	next := func() float64 { return readAmount(&r) }
	g := credit.Grant{
		Rate: next(), Ceiling: next(), Capacity: next(), Window: int(next()), Throughput: int(next()),
		Delay: time.Duration(next()), Queue: time.Duration(next()),
	}
	return g, r.Close()
}

package link

// This file has what a line is asked and what it replies, and their form on the way.

import (
	"encoding/binary"
	"errors"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/wire"
)

// Order gives a line one prover's part in a challenge.
type Order struct {
	// Challenge arrives with only what a prover's session reads, and its token.
	Challenge api.Challenge
	Browser   *Browser // or nil, over UDP
	// Prepare only has the browser connect to the challenge's verifiers, for a later order with the same Slip.
	Prepare bool
	// OriginNs is what the history's times count from, since the Unix epoch. A station puts in its own clock's.
	OriginNs int64
	// GivenNs is when the pool got the order. The pool sets it.
	GivenNs int64
	// Job is for the function that was given to Serve.
	Job []byte
}

// blankPass stands in for that of a verifier which is elsewhere.
var blankPass = make([]byte, wire.PassSize)

// appendTo names verifiers by their place in the fleet, which must have them all. It leaves out the passes and
// addresses of those that will not be reached.
func (o *Order) appendTo(b []byte, fleet *Fleet, reached []bool) []byte {
	c := &o.Challenge
	b = codec.AppendBool(codec.AppendBool(b, o.Prepare), o.Browser != nil)
	if o.Browser != nil {
		b = codec.AppendBool(o.Browser.Path.Append(b), o.Browser.Returning)
		b = codec.AppendUvarints(b, o.Browser.Slip, uint64(o.Browser.Kept))
	}
	b = codec.AppendUvarints(b, uint64(o.OriginNs), uint64(o.GivenNs), uint64(c.PatienceMs), uint64(len(c.Verifiers)))
	for i := range c.Verifiers {
		t := &c.Verifiers[i]
		index := fleet.byID[t.ID].index
		b = codec.AppendUvarints(b, uint64(index), uint64(t.ExpectMicros), uint64(t.BoundMicros), uint64(t.NeededMicros), uint64(t.Probes))
		if b = codec.AppendBool(codec.AppendBool(b, t.Spare), reached[index]); reached[index] {
			if b = codec.AppendBytes(b, t.Pass); o.Browser != nil {
				b = codec.AppendBytes(b, t.WebSocket)
			}
		}
	}
	for _, text := range [...]string{c.ID, c.Token, c.SubjectKey, c.Data} {
		b = codec.AppendBytes(b, text)
	}
	return append(b, o.Job...)
}

// read replaces the order, and reuses its list of targets. The job and the passes are parts of b.
func (o *Order) read(b []byte, fleet *Fleet) error {
	r, targets := codec.NewReader(b), o.Challenge.Verifiers[:0]
	if *o = (Order{Prepare: r.Bool()}); r.Bool() {
		o.Browser = &Browser{Path: ReadPath(&r), Returning: r.Bool(), Slip: r.Uvarint(), Kept: uint16(r.Uvarint())}
	}
	c := &o.Challenge
	o.OriginNs, o.GivenNs, c.PatienceMs = int64(r.Uvarint()), int64(r.Uvarint()), int(r.Uvarint())
	for range min(r.Uvarint(), uint64(r.Len())) {
		t := api.Target{
			ID: fleet.ReadID(&r), ExpectMicros: int64(r.Uvarint()), BoundMicros: int64(r.Uvarint()), NeededMicros: int64(r.Uvarint()),
			Probes: int(r.Uvarint()), Spare: r.Bool(), Pass: blankPass,
		}
		if r.Bool() {
			if t.Pass = r.Bytes(); o.Browser != nil {
				t.WebSocket = string(r.Bytes())
			}
		}
		targets = append(targets, t)
	}
	c.Verifiers, c.ID, c.Token, c.SubjectKey, c.Data = targets, string(r.Bytes()), string(r.Bytes()), string(r.Bytes()), string(r.Bytes())
	o.Job = r.Rest()
	return r.Close()
}

// clone returns an order that shares nothing with what this one was read from.
func (o *Order) clone() *Order {
	own := *o
	own.Job, own.Challenge.Verifiers = slices.Clone(o.Job), slices.Clone(o.Challenge.Verifiers)
	for i := range own.Challenge.Verifiers {
		pass := &own.Challenge.Verifiers[i].Pass
		*pass = slices.Clone(*pass)
	}
	return &own
}

// AppendID appends a verifier of the fleet, for ReadID.
func (f *Fleet) AppendID(b []byte, id string) []byte {
	return binary.AppendUvarint(b, uint64(f.byID[id].index))
}

// ReadID reads a verifier's id.
func (f *Fleet) ReadID(r *codec.Reader) string {
	if index := r.Uvarint(); index < uint64(len(f.members)) {
		return f.members[index].ID
	}
	r.Require(false)
	return ""
}

// Append appends the path, for ReadPath.
func (p *Path) Append(b []byte) []byte {
	m := &p.Map
	for _, f := range [...]float64{m.Stretch[0], m.Stretch[1], m.AccessMs[0], m.AccessMs[1], m.JitterMs, m.SpreadMs, m.Loss, p.Slow} {
		b = codec.AppendDecimal(b, f)
	}
	b = AppendPoint(codec.AppendBytes(b, string(m.Network)), p.Position)
	return codec.AppendBool(binary.BigEndian.AppendUint64(b, p.Seed), p.Browser)
}

// ReadPath reads a path.
func ReadPath(r *codec.Reader) (p Path) {
	m := &p.Map
	for _, f := range [...]*float64{&m.Stretch[0], &m.Stretch[1], &m.AccessMs[0], &m.AccessMs[1], &m.JitterMs, &m.SpreadMs, &m.Loss, &p.Slow} {
		*f = r.Decimal()
	}
	m.Network, p.Position, p.Seed, p.Browser = api.Network(r.Bytes()), ReadPoint(r), r.Uint64(), r.Bool()
	return p
}

// AppendPoint appends a position, for ReadPoint.
func AppendPoint(b []byte, p geo.Point) []byte {
	return codec.AppendFloat(codec.AppendFloat(b, p.Lat), p.Lon)
}

// ReadPoint reads a position.
func ReadPoint(r *codec.Reader) geo.Point { return geo.Point{Lat: r.Float(), Lon: r.Float()} }

// appendReply appends a job's result, or else why it failed.
func appendReply(b, result []byte, err error) []byte {
	if b = codec.AppendBool(b, err != nil); err != nil {
		return append(b, err.Error()...)
	}
	return append(b, result...)
}

func readReply(b []byte) ([]byte, error) {
	r := codec.NewReader(b)
	if r.Bool() {
		return nil, errors.New(string(r.Rest()))
	}
	result := r.Rest()
	return result, r.Close()
}

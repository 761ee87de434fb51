package entry

import (
	"strings"

	"regioncheck/internal/base/codec"
)

// A Plea is a starting replica's request for a coordinator's Promise. The zero value asks for nothing.
type Plea struct {
	Nonce uint64
	// Ticket, unless it is 0, is the term that the replica will spend. The coordinator keeps it for later recoveries.
	Ticket uint64
}

// Append appends the plea's encoding.
func (p Plea) Append(b []byte) []byte { return codec.AppendUvarints(b, p.Nonce, p.Ticket) }

// DecodePlea reads what Append wrote.
func DecodePlea(b []byte) (Plea, error) {
	r := codec.NewReader(b)
	p := Plea{Nonce: r.Uvarint(), Ticket: r.Uvarint()}
	return p, r.Close()
}

// A Promise is a coordinator's word that it has returned nothing past Mark, and will return
// nothing more until an entry that is written after this moment has been committed.
type Promise struct {
	// Nonce is the plea's, and Ticket the latest of any plea, which is on disk.
	Nonce, Ticket uint64
	Mark          Position
	// Listed names the coordinators on the latest list that it knows.
	Listed []string
	// FromDisk says that it has had no reply from the ledger since it started, so all this is as old as its disk.
	FromDisk bool
	// Machine tells its kernel from others, or is 0.
	Machine uint64
}

// Append appends the promise's encoding.
func (p Promise) Append(b []byte) []byte {
	b = codec.AppendUvarints(b, p.Nonce, p.Ticket, p.Mark.Term, p.Mark.Index, p.Machine)
	return codec.AppendList(codec.AppendBool(b, p.FromDisk), p.Listed, codec.AppendBytes[string])
}

// DecodePromise reads what Append wrote.
func DecodePromise(b []byte) (Promise, error) {
	r := codec.NewReader(b)
	p := Promise{
		Nonce: r.Uvarint(), Ticket: r.Uvarint(), Mark: Position{Term: r.Uvarint(), Index: r.Uvarint()}, Machine: r.Uvarint(),
		FromDisk: r.Bool(), Listed: codec.List(&r, func() string { return string(r.Bytes()) }),
	}
	return p, r.Close()
}

// WaitsFor says whose word a replica that is Waiting lacks.
func (m Member) WaitsFor() string {
	text := "waiting to hear from " + strings.Join(m.Waiting, ", ")
	switch {
	case len(m.MarksAhead) > 0:
		return text + ": no replica that answers has all that was given to " + strings.Join(m.MarksAhead, ", ")
	case len(m.Unpromised) > 0:
		return text + ", or for proof from coordinator " + strings.Join(m.Unpromised, " and ")
	}
	return text
}

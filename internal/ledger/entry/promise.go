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
	// Fence has the runs that the promise will vouch for.
	Fence Fence
	// Without names the voters that have not answered the replica.
	Without []string
}

// Append appends the plea's encoding.
func (p Plea) Append(b []byte) []byte {
	b = p.Fence.Append(codec.AppendUvarints(b, p.Nonce, p.Ticket))
	return codec.AppendList(b, p.Without, codec.AppendBytes[string])
}

// DecodePlea reads what Append wrote.
func DecodePlea(b []byte) (Plea, error) {
	r := codec.NewReader(b)
	p := Plea{Nonce: r.Uvarint(), Ticket: r.Uvarint(), Fence: ReadFence(&r), Without: codec.List(&r, func() string { return string(r.Bytes()) })}
	return p, r.Close()
}

// A Fence has the runs of replicas that a coordinator has vouched for. No earlier run may help to commit what that coordinator returns.
// It ends with its history, since a restored ledger may use the same names for other machines.
type Fence struct {
	History History
	Runs    Generations
}

// With returns the fence that follows f, once a coordinator has vouched for next.
func (f Fence) With(next Fence) Fence {
	switch {
	case f.History == next.History:
		return Fence{f.History, f.Runs.With(next.Runs)}
	case f.History.Replaces(next.History):
		return f
	}
	return next
}

// Append appends the fence's encoding.
func (f Fence) Append(b []byte) []byte {
	return f.Runs.Append(codec.AppendUvarints(b, uint64(f.History)))
}

// ReadFence reads what Append wrote.
func ReadFence(r *codec.Reader) Fence { return Fence{History(r.Uvarint()), ReadGenerations(r)} }

// A Promise is the word of one run of a coordinator. It has returned nothing past Mark. It will return nothing more until a
// leader has taken up the plea's fence, and then committed a new entry.
type Promise struct {
	// Nonce is the plea's, or 0 if nothing is promised yet. Ticket is the latest of any plea, which is on disk.
	Nonce, Ticket uint64
	Run           uint64
	Mark          Position
	// Listed has the runs on the latest list that it knows.
	Listed []Run
	// Fence covers that of every plea, and is on disk.
	Fence Fence
}

// Append appends the promise's encoding.
func (p Promise) Append(b []byte) []byte {
	b = codec.AppendUvarints(b, p.Nonce, p.Ticket, p.Run, p.Mark.Term, p.Mark.Index)
	return p.Fence.Append(codec.AppendList(b, p.Listed, codec.AppendBytes[Run]))
}

// DecodePromise reads what Append wrote.
func DecodePromise(b []byte) (Promise, error) {
	r := codec.NewReader(b)
	p := Promise{
		Nonce: r.Uvarint(), Ticket: r.Uvarint(), Run: r.Uvarint(), Mark: Position{Term: r.Uvarint(), Index: r.Uvarint()},
		Listed: ReadRuns(&r), Fence: ReadFence(&r),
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

package entry

import "regioncheck/internal/base/codec"

// A Mark names a committed command, and so the history that led to it. The zero Mark is in every history.
type Mark struct {
	Position
	// TimeMs is the command's. A ledger that was rolled back uses indexes and terms again, but later.
	TimeMs int64
	// FenceMs is when the ledger had last been restored, or 0.
	FenceMs int64
}

// Before reports whether m was committed before other, in a ledger that was never rolled back.
func (m Mark) Before(other Mark) bool {
	return m.FenceMs < other.FenceMs || m.FenceMs == other.FenceMs && m.Index < other.Index
}

// Append appends the mark's encoding.
func (m Mark) Append(b []byte) []byte {
	return codec.AppendUvarints(b, m.Term, m.Index, uint64(m.TimeMs), uint64(m.FenceMs))
}

// ReadMark reads what Append wrote.
func ReadMark(r *codec.Reader) Mark {
	return Mark{Position: Position{Term: r.Uvarint(), Index: r.Uvarint()}, TimeMs: int64(r.Uvarint()), FenceMs: int64(r.Uvarint())}
}

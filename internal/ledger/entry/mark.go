package entry

import (
	"cmp"
	"errors"

	"regioncheck/internal/base/codec"
)

// ErrMarkNotKept is why a coordinator withholds a verdict, which the ledger may have saved.
var ErrMarkNotKept = errors.New("this coordinator cannot save the ledger's marks in its credentials folder")

// A Mark names a committed command, and so all that led to it. The zero Mark is in every ledger.
type Mark struct {
	Position
	// TimeMs is the command's. A ledger that was rolled back uses indexes and terms again, but later.
	TimeMs int64
}

// Compare orders marks as they were committed, in a ledger that was never rolled back.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.History().Floor(), other.History().Floor()), cmp.Compare(m.Index, other.Index))
}

// clocksDifferMs is how far the ledger's time can be ahead of most clocks.
const clocksDifferMs = 2000

// GivenUpBy reports whether the operator who began a history accepted the loss of the marked command. That covers only what
// had been committed by then, and a history's number is that time. A replaced ledger may start again later, and return more.
//
// A wrong clock can make a mark look later than it is. The ledger then stops, and a restore ends that. It never loses anything more.
func (m Mark) GivenUpBy(h History) bool {
	return h.Replaces(m.History()) && m.TimeMs <= int64(h)+clocksDifferMs
}

// LastHistory returns the latest history that a restore must follow if it is to give the mark up, whatever its own clock says.
func (m Mark) LastHistory() History {
	return max(m.History(), min(History(max(m.TimeMs-clocksDifferMs, 0)), lastRecovery))
}

// Names reports whether an entry at the mark's index, with this term and data, is the marked command.
func (m Mark) Names(term uint64, data []byte) bool {
	command, err := DecodeCommand(data)
	return err == nil && term == m.Term && command.TimeMs == m.TimeMs
}

// Append appends the mark's encoding.
func (m Mark) Append(b []byte) []byte {
	return codec.AppendUvarints(b, m.Term, m.Index, uint64(m.TimeMs))
}

// ReadMark reads what Append wrote.
func ReadMark(r *codec.Reader) Mark {
	return Mark{Position: Position{Term: r.Uvarint(), Index: r.Uvarint()}, TimeMs: int64(r.Uvarint())}
}

// AppendMarks appends a list of marks.
func AppendMarks(b []byte, marks []Mark) []byte {
	return codec.AppendList(b, marks, func(b []byte, m Mark) []byte { return m.Append(b) })
}

// ReadMarks reads what AppendMarks wrote.
func ReadMarks(r *codec.Reader) []Mark { return codec.List(r, func() Mark { return ReadMark(r) }) }

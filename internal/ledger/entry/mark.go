package entry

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

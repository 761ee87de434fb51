package rpc

import (
	"slices"

	"regioncheck/internal/ledger/entry"
)

// A request's marks may end with a zero mark and then a tentative one, on which no answer to a tenant rests yet.
// Release 0.6.0 takes that like any other.

// JoinMarks adds a tentative mark to a request's, unless it is zero.
func JoinMarks(firm []entry.Mark, tentative entry.Mark) []entry.Mark {
	if tentative.Index == 0 {
		return firm
	}
	return append(slices.Clip(firm), entry.Mark{}, tentative)
}

// SplitMarks undoes JoinMarks. The first mark is always firm, and may be zero too.
func SplitMarks(marks []entry.Mark) (firm []entry.Mark, tentative entry.Mark) {
	if n := len(marks); n >= 3 && marks[n-2] == (entry.Mark{}) {
		return marks[:n-2], marks[n-1]
	}
	return marks, tentative
}

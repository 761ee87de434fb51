package rpc

import "regioncheck/internal/ledger/entry"

// SplitMarks takes off the tentative mark with which a worker of release 0.7.0 ends its marks, after a zero one. That release could
// give up an entry that only a worker had read, so a ledger that lacks it is not rolled back. The first mark is always firm, and may be zero too.
func SplitMarks(marks []entry.Mark) (firm []entry.Mark, tentative entry.Mark) {
	if n := len(marks); n >= 3 && marks[n-2] == (entry.Mark{}) {
		return marks[:n-2], marks[n-1]
	}
	return marks, tentative
}

package backup

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
)

// A survivor that has missed a proof doubts the end of its log. A log that has gone on past that proof, as the leap of its terms
// shows, is in no doubt.

// withoutOvertaken leaves out each such survivor if another has followed the proof, since the first may have the longer log.
func withoutOvertaken(members []ledger.Member, ends logEnds) []ledger.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m ledger.Member) bool {
		return m.DoubtedAfter > 0 && slices.ContainsFunc(members, func(other ledger.Member) bool {
			return other.History == m.History && other.DoubtedAfter == 0 && other.Applied > m.DoubtedAfter &&
				ends[other.Name].Term >= ends[m.Name].Term+consensus.ProofLeap
		})
	})
}

// sharesDoubt reports whether a survivor's doubt of the entries after an index, if it has one, holds for the backup too.
func (t *taker) sharesDoubt(ctx context.Context, after uint64) (bool, error) {
	if after == 0 || after >= t.last.Index {
		return after > 0, nil
	}
	term := t.snapshot.Term(min(after, t.snapshot.Index))
	_, err := t.log.Scan(t.snapshot.Start, func(e *raftpb.Entry, _ uint64, _ disklog.Place) error {
		if e.GetIndex() == after {
			term = e.GetTerm()
		}
		return ctx.Err()
	})
	return t.last.Term < term+consensus.ProofLeap, err
}

// dropDoubtAt comes before the backup's end moves to an entry of the given term.
func (t *taker) dropDoubtAt(term uint64) {
	if term >= t.last.Term+consensus.ProofLeap {
		t.manifest.DoubtedAfter = 0
	}
}

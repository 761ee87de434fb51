package shipping

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// An End says how far an archive's backup goes, by the names of its objects.
type End struct {
	History entry.History
	// Index is at or past the last entry that holds a verdict or a change, even beyond a gap. It is 0 if there is no backup.
	Index uint64
	// Mark names that entry, or the first later one that a name tells of, if any. Logs that have parted can share a history and an index.
	Mark entry.Mark
}

// PartedFrom reports whether a log is another of the same history, by the term that it has at the Mark's index.
func (e End) PartedFrom(term uint64) bool {
	return e.Mark.Index != 0 && entry.HistoryOf(term) == e.History && term != e.Mark.Term
}

// PartedAt is PartedFrom for any entry of a log. Two logs can also share a term, so it compares the time too.
func (e End) PartedAt(other *raftpb.Entry) bool {
	if other.GetIndex() != e.Mark.Index || entry.HistoryOf(other.GetTerm()) != e.History {
		return false
	}
	command, err := entry.DecodeCommand(other.GetData())
	return e.PartedFrom(other.GetTerm()) || err != nil || command.TimeMs != e.Mark.TimeMs
}

// ReadEnd needs no key.
func ReadEnd(ctx context.Context, archive pack.Archive) (End, error) {
	r, err := NewReader(ctx, archive, Trust{})
	if errors.Is(err, ErrNone) {
		return End{}, nil
	} else if err != nil {
		return End{}, err
	}
	end := End{History: r.History()}
	for _, o := range r.listed {
		if o.compare(r.base.series) == 0 && !o.onlyUpkeep() {
			end.Index = max(end.Index, o.last)
		}
	}
	for _, o := range r.listed {
		if o.compare(r.base.series) == 0 && o.stamped() && o.last >= end.Index && (end.Mark.Index == 0 || o.last < end.Mark.Index) {
			end.Mark = o.mark()
		}
	}
	return end, nil
}

// LastTurn returns the last turn of the claim in which anything was backed up, or 0.
func LastTurn(ctx context.Context, archive pack.Archive) (turn uint64, _ error) {
	r := Reader{archive: archive}
	err := r.list(ctx)
	for _, o := range r.listed {
		turn = max(turn, o.turn)
	}
	return turn, err
}

// LastWhole returns the latest history that has a base in the archive, or 0.
func LastWhole(ctx context.Context, archive pack.Archive) (last entry.History, _ error) {
	r := Reader{archive: archive}
	err := r.list(ctx)
	for _, o := range r.listed {
		if o.kind == kindSnapshot {
			last = max(last, o.history)
		}
	}
	return last, err
}

package shipping

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// Only committed entries are shipped, and the archive is not put back with the nodes. So the backup is a witness of what was committed.

// CheckLoss returns store.ErrParted if the backup has verdicts or changes that the leader's log lacks, and that no operator has
// given up: by a force or a restore since, or by taking the archive over.
func (l Leader) CheckLoss(ctx context.Context, claim pack.Claim) error {
	return l.checkShipped(ctx, func(o object) bool { return o.turn >= claim.Turn && l.mayShowLoss(o) }, l.checkNotLater)
}

// GaveUp reports whether the leader's ledger has taken the archive over from a backup that has verdicts or changes which its log lacks.
// It can tell only until that backup is deleted.
func (l Leader) GaveUp(ctx context.Context, claim pack.Claim) (bool, error) {
	if claim.Turn <= 1 || claim.History != entry.HistoryOf(l.Term) {
		return false, nil
	}
	r := Reader{archive: l.Archive}
	if err := r.list(ctx); err != nil {
		return false, err
	}
	turns := map[uint64]bool{} // Each can be of another log.
	for _, o := range r.listed.where(func(o object) bool { return o.turn < claim.Turn && l.mayShowLoss(o) }) {
		turns[o.turn] = true
	}
	for turn := range turns {
		err := l.checkShipped(ctx, func(o object) bool { return o.turn == turn && l.mayShowLoss(o) }, l.checkNotLater)
		if errors.Is(err, store.ErrParted) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// mayShowLoss is false of what a force or a restore has given up, and of upkeep.
func (l Leader) mayShowLoss(o object) bool {
	own := entry.HistoryOf(l.Term)
	return (o.history == own || o.history.Replaces(own)) && !o.onlyUpkeep()
}

// MarksAround returns the backup's marks that may confirm a log's entries after the applied one, in order. It needs no lead.
func (l Leader) MarksAround(ctx context.Context, applied uint64, last entry.Position) (marks []entry.Mark, _ error) {
	r := Reader{archive: l.Archive}
	if err := r.list(ctx); err != nil {
		return nil, err
	}
	pieces := r.listed.where(func(o object) bool { return o.history == last.History() && o.stamped() })
	slices.SortFunc(pieces, func(a, b object) int { return cmp.Compare(a.last, b.last) })
	var turn uint64 // Two turns of one history can be of logs that have parted.
	for _, o := range pieces {
		turn = max(turn, o.turn)
	}
	pieces = pieces.where(func(o object) bool { return o.turn == turn })
	for i, o := range pieces {
		if i+1 < len(pieces) && pieces[i+1].last <= applied {
			continue
		}
		if _, err := readSigned(ctx, l.Archive, l.signers(), o); errors.Is(err, errUnsound) {
			continue
		} else if err != nil {
			return nil, err
		}
		marks = append(marks, o.mark())
		if o.last >= last.Index {
			break
		}
	}
	return marks, nil
}

package shipping

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// Only committed entries are shipped, and the archive is not put back with the nodes. So the backup is a witness of what was committed.

// CheckLoss returns store.ErrParted if the backup has verdicts or changes that the leader's log lacks, and that no operator has
// given up: by a force or a restore since, or by taking the archive over.
func (l Leader) CheckLoss(ctx context.Context, claim pack.Claim) error {
	own := entry.HistoryOf(l.Term)
	return l.checkShipped(ctx, func(o object) bool {
		return o.turn >= claim.Turn && (o.history == own || o.history.Replaces(own)) && !o.onlyUpkeep()
	}, l.checkNotLater)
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

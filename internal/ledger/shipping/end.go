package shipping

import (
	"context"
	"errors"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// An End says how far an archive's backup goes, by the names of its objects.
type End struct {
	History entry.History
	// Index is at or past the last entry that holds a verdict or a change, even beyond a gap. It is 0 if there is no backup.
	Index uint64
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

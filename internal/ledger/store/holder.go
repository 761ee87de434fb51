package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A clone that starts from copies of a ledger's disks has its history, and so its claim. So the leader keeps writing the end
// of its log to the archive, and a ledger that has started afresh leaves the archive alone until it has seen that stop.

// ErrAhead means that the archive's holder has entries which this replica has not applied. A leader that is up to date never will.
var ErrAhead = fmt.Errorf("%w with the archive's holder", ErrBehind)

// ErrParted means that the ledger is a clone of the archive's holder, or has been rolled back.
var ErrParted = errors.New("the archive has entries that this ledger lacks, so this is a clone, or was started from older disks: " + TakeOver)

// checkHolder returns the archive's holder, if this ledger has all that it has committed under the claim.
// used says that some ledger has changed the archive.
func (f *Fence) checkHolder(ctx context.Context, claim pack.Claim, used bool) (pack.Holder, error) {
	holder, err := pack.ReadHolder(ctx, f.opts.Archive)
	switch {
	case errors.Is(err, pack.ErrDamagedHolder):
		return holder, fmt.Errorf("%w, so the archive may be another ledger's: %s", err, TakeOver)
	case err != nil:
		return holder, err
	case holder.Founding == 0:
		return holder, f.checkUnheld(used)
	}
	if founding, err := f.ledger.Term(1); err != nil {
		return holder, err
	} else if founding != holder.Founding {
		return holder, pack.ErrForeign
	}
	if holder.Turn != claim.Turn || holder.Mark().History() != claim.History {
		return f.checkTaker(ctx, claim.Turn, holder.Founding)
	}
	return holder, f.checkMark(holder.Mark())
}

// checkTaker is checkHolder for a turn that has no holder yet. Only the epoch that was given the turn finds the archive unheld.
// To any other the taker is a holder like another, so a clone is refused, and a restart is one.
func (f *Fence) checkTaker(ctx context.Context, turn, founding uint64) (pack.Holder, error) {
	if turn <= 1 {
		return pack.Holder{}, nil
	}
	taker, err := pack.TakerOf(ctx, f.opts.Archive, turn)
	if err != nil || taker.Turn == 0 { // A recovery names none, since its history is new.
		return pack.Holder{}, err
	}
	mark := taker.Mark
	err = f.checkMark(mark)
	if err == nil && taker.Epoch == f.ledger.Applied().Epoch {
		return pack.Holder{}, nil
	}
	return pack.Holder{Founding: founding, Turn: turn, Epoch: taker.Epoch, Term: mark.Term, Index: mark.Index, TimeMs: mark.TimeMs}, err
}

// checkMark returns nil if this replica has applied a command that the archive names.
func (f *Fence) checkMark(mark entry.Mark) error {
	if mark.Index > f.ledger.Applied().Index {
		return ErrAhead
	}
	honoured, err := f.ledger.Honours(mark)
	if err == nil && !honoured {
		return ErrParted
	}
	return err
}

// checkUnheld is for an archive that has no holder. One that has been used is from a release that wrote none, and whose
// folders do not show whether they are copies.
func (f *Fence) checkUnheld(used bool) error {
	if used && !f.origin.Original() {
		return ErrUnplaced
	}
	return nil
}

func (f *Fence) ensureHolder(ctx context.Context) error {
	founding, err := f.ledger.Term(1)
	if err != nil {
		return err
	}
	return pack.EnsureHolder(ctx, f.opts.Archive, founding)
}

// seldom is how many times as long the holder stands still in a bucket that will not delete its earlier versions.
const seldom = 30

// ErrWatching means that the holder is of an earlier epoch, and has not yet stood still for long enough.
var ErrWatching = fmt.Errorf("%w: it waits to see that no other copy of the ledger runs", ErrBehind)

// Seen returns the holder as Hold last read it, and when it was first seen so. It and Saw are for Hold's goroutine.
func (f *Fence) Seen() (pack.Holder, time.Time) { return f.seen, f.seenAt }

// Saw notes that a leader of this ledger read the holder at that time.
func (f *Fence) Saw(holder pack.Holder, at time.Time) {
	if holder != f.seen || at.Before(f.seenAt) {
		f.seen = holder
		f.seenAt = at
	}
}

// Hold writes the end of the log to the archive. It is for the leader, and for one goroutine. If the holder is of another epoch,
// it first waits until that has stood still for the given time.
func (f *Fence) Hold(ctx context.Context, quiet time.Duration) error {
	claim, held, err := f.checkArchive(ctx)
	if err != nil {
		return err
	}
	mark, epoch := f.ledger.Mark(), f.ledger.Applied().Epoch
	f.Saw(held, time.Now())
	writeEvery := quiet * seldom / 3
	if held.Seldom && held.Ships && f.CheckBackup != nil { // Its backup would show within seconds that it still runs.
		quiet *= 2
	} else if held.Seldom {
		quiet *= seldom
	}
	afresh := held.Founding != 0 && held.Epoch != epoch
	if epoch == 0 || mark.Index == 0 || mark.History() != claim.History {
		return ErrBehind
	}
	if held.Epoch != epoch && f.CheckBackup != nil {
		if err := f.CheckBackup(ctx, claim); err != nil {
			return err
		}
	}
	if held.Founding == 0 || !afresh && held.Index >= f.origin.copiedBefore.Load() {
		if err := f.origin.Adopt(); err != nil {
			return err
		}
	}
	switch stood := time.Since(f.seenAt); {
	case afresh && f.origin.copiedBefore.Load() != 0:
		return ErrCopied
	case afresh && stood < quiet:
		return ErrWatching
	case held.Mark() == mark || held.Seldom && !afresh && stood < writeEvery && (held.Ships || !f.Ships):
		return nil
	}
	founding, err := f.ledger.Term(1)
	if err != nil {
		return err
	}
	holder := pack.Holder{Founding: founding, Turn: max(claim.Turn, 1), Epoch: epoch, Term: mark.Term, Index: mark.Index, TimeMs: mark.TimeMs}
	holder.Ships = f.Ships
	holder.Late = f.Late
	holder.SharedRev = held.SharedRev
	if afresh && held.SharedRev == 0 {
		if holder.SharedRev, err = f.revisionAtRestart(held.Epoch); err != nil {
			return err
		}
	}
	return holder.Write(ctx, f.opts.Archive)
}

// Reclaim is for the leader of a term whose log has parted from the archive's. If its own epoch holds the archive, it begins a new
// turn, and so a new backup. Within an epoch only release 0.7.0 gives entries up, by a proof, and none that a coordinator has returned.
func (f *Fence) Reclaim(ctx context.Context, term uint64) error {
	archive, applied, mark := f.opts.Archive, f.ledger.Applied(), f.ledger.Mark()
	claim, err := pack.ReadClaim(ctx, archive)
	if err != nil {
		return err
	}
	holder, err := pack.ReadHolder(ctx, archive)
	if err != nil {
		return err
	}
	if holder.Epoch != applied.Epoch || holder.Turn != max(claim.Turn, 1) || holder.Term > term || claim.Rev > applied.Rev {
		return ErrParted
	}
	wanted := pack.Claim{Turn: holder.Turn + 1, History: applied.History, Rev: claim.Rev}
	if claim, err = wanted.Make(ctx, archive); err != nil || claim != wanted {
		return cmp.Or(err, ErrBehind)
	}
	holder.Turn = wanted.Turn // It keeps its SharedRev, which only an operator clears.
	holder.Term, holder.Index, holder.TimeMs = mark.Term, mark.Index, mark.TimeMs
	return holder.Write(ctx, archive)
}

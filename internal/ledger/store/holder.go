package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"regioncheck/internal/ledger/disklog"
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
func (p *Purger) checkHolder(ctx context.Context, claim pack.Claim, used bool) (pack.Holder, error) {
	holder, err := pack.ReadHolder(ctx, p.store.opts.Archive)
	switch {
	case errors.Is(err, pack.ErrDamagedHolder):
		return holder, fmt.Errorf("%w, so the archive may be another ledger's: %s", err, TakeOver)
	case err != nil:
		return holder, err
	case holder.Founding == 0:
		return holder, p.checkUnheld(used)
	}
	if founding, err := p.store.Term(1); err != nil {
		return holder, err
	} else if founding != holder.Founding {
		return holder, pack.ErrForeign
	}
	if holder.Turn != claim.Turn || holder.Mark().History() != claim.History {
		return pack.Holder{}, nil
	} else if holder.Index > p.store.Applied().Index {
		return holder, ErrAhead
	}
	honoured, err := p.store.Honours(holder.Mark())
	if err == nil && !honoured {
		err = ErrParted
	}
	return holder, err
}

// checkUnheld is for an archive that has no holder. One that has been used is from a release that wrote none, and whose
// folders do not show whether they are copies.
func (p *Purger) checkUnheld(used bool) error {
	if used && !p.store.Original() {
		return ErrUnplaced
	}
	return nil
}

func (p *Purger) ensureHolder(ctx context.Context) error {
	founding, err := p.store.Term(1)
	if err != nil {
		return err
	}
	return pack.EnsureHolder(ctx, p.store.opts.Archive, founding)
}

// seldom is how many times as long the holder stands still in a bucket that will not delete its earlier versions.
const seldom = 30

// ErrWatching means that the holder is of an earlier epoch, and has not yet stood still for long enough.
var ErrWatching = fmt.Errorf("%w: it waits to see that no other copy of the ledger runs", ErrBehind)

// Seen returns the holder as Hold last read it, and when it was first seen so. It and Saw are for Hold's goroutine.
func (p *Purger) Seen() (pack.Holder, time.Time) { return p.seen, p.seenAt }

// Saw notes that a leader of this ledger read the holder at that time.
func (p *Purger) Saw(holder pack.Holder, at time.Time) {
	if holder != p.seen || at.Before(p.seenAt) {
		p.seen = holder
		p.seenAt = at
	}
}

// Hold writes the end of the log to the archive. It is for the leader, and for one goroutine. If the holder is of another epoch,
// it first waits until that has stood still for the given time.
func (p *Purger) Hold(ctx context.Context, quiet time.Duration) error {
	claim, held, err := p.checkArchive(ctx)
	if err != nil {
		return err
	}
	mark, epoch := p.store.Mark(), p.store.Applied().Epoch
	p.Saw(held, time.Now())
	writeEvery := quiet * seldom / 3
	if held.Seldom && held.Ships && p.CheckBackup != nil { // Its backup would show within seconds that it still runs.
		quiet *= 2
	} else if held.Seldom {
		quiet *= seldom
	}
	afresh := held.Founding != 0 && held.Epoch != epoch
	if epoch == 0 || mark.Index == 0 || mark.History() != claim.History {
		return ErrBehind
	}
	if held.Epoch != epoch && p.CheckBackup != nil {
		if err := p.CheckBackup(ctx, claim); err != nil {
			return err
		}
	}
	if held.Founding == 0 || !afresh && held.Index >= p.store.copiedBefore.Load() {
		if err := p.store.AdoptPlace(); err != nil {
			return err
		}
	}
	switch stood := time.Since(p.seenAt); {
	case afresh && p.store.copiedBefore.Load() != 0:
		return ErrCopied
	case afresh && stood < quiet:
		return ErrWatching
	case held.Mark() == mark || held.Seldom && !afresh && stood < writeEvery && (held.Ships || !p.Ships):
		return nil
	}
	founding, err := p.store.Term(1)
	if err != nil {
		return err
	}
	holder := pack.Holder{Founding: founding, Turn: max(claim.Turn, 1), Epoch: epoch, Term: mark.Term, Index: mark.Index, TimeMs: mark.TimeMs}
	holder.Ships = p.Ships
	holder.Late = p.Late
	holder.SharedRev = held.SharedRev
	if afresh && held.SharedRev == 0 {
		if holder.SharedRev, err = p.store.revisionAtRestart(held.Epoch); err != nil {
			return err
		}
	}
	return holder.Write(ctx, p.store.opts.Archive)
}

// Reclaim is for the leader of a term whose log has parted from the archive's. If its own epoch holds the archive, it begins a new
// turn, and so a new backup. Within an epoch only release 0.7.0 gives entries up, by a proof, and none that a coordinator has returned.
func (p *Purger) Reclaim(ctx context.Context, term uint64) error {
	archive, applied, mark := p.store.opts.Archive, p.store.Applied(), p.store.Mark()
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

// addressFile names the archive that Snapshot.Purged is true of, after a version (1).
const addressFile = "archive-address"

// noteAddress has every removal purged again from an archive that has been moved, since it may be a copy from before some.
func (s *Store) noteAddress() error {
	if s.ArchiveAddress() == "" {
		return nil
	}
	address := "\x01" + s.ArchiveAddress()
	if noted, err := disklog.ReadFile(s.opts.FS, s.path(addressFile)); string(noted) == address || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.forgetArchivePurged(); err != nil {
		return err
	}
	return disklog.WriteFile(s.opts.FS, s.path(addressFile), []byte(address))
}

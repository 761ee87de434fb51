package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// ErrBehind means that a replica must catch up with the others before it changes the archive.
var ErrBehind = errors.New("this replica has not caught up")

// TakeOver ends each refusal that an operator can overrule.
const TakeOver = "it is only read until `regioncheck replica take-archive`, which is not for a rehearsal or a clone"

// ErrUntaken means that the ledger comes from a restore or a force, and that nobody has claimed the archive since. So it may be a rehearsal.
var ErrUntaken = errors.New(TakeOver)

func readOnly(history, claimant entry.History) error {
	if history.Replaces(claimant) {
		return ErrUntaken
	}
	return errors.New(TakeOver)
}

// A Standing returns the ledger's history, or false while the replica cannot be sure of it.
type Standing func() (entry.History, bool)

// A fencedLedger is what a Fence compares with the archive.
type fencedLedger interface {
	appliedCatalog
	Snapshot() *Snapshot
	Mark() entry.Mark
	Term(index uint64) (uint64, error)
	Honours(entry.Mark) (bool, error)
	ArchiveRecord() (ArchiveRecord, uint64, error)
}

// A Fence decides whether this ledger may change the archive. The archive's claim is the fencing token: it names the history that may
// write, and the last removal that any replica has begun to purge. The holder (holder.go) tells that ledger from a clone of it.
//
// Each answer comes from reading the archive afresh, so the checks are safe at any time. Hold, Seen and Saw belong to one goroutine,
// which owns the exported fields, seen and seenAt.
type Fence struct {
	// CheckBackup, if set, fails if the archive's backup has entries that this ledger lacks.
	CheckBackup func(context.Context, pack.Claim) error
	// Ships says that this ledger's backup is up to date, and Late that it keeps one which is not.
	Ships, Late bool

	opts     *Options
	ledger   fencedLedger
	origin   *Origin
	standing Standing
	// seen is the archive's holder as Hold last read it, and seenAt when it first did.
	seen   pack.Holder
	seenAt time.Time
}

// CheckClaim returns the archive's claim, or the first one to make, unless this ledger may not change the archive. It is safe at any time.
func (f *Fence) CheckClaim(ctx context.Context) (pack.Claim, error) {
	claim, _, err := f.checkHeld(ctx)
	return claim, err
}

func (f *Fence) checkHeld(ctx context.Context) (pack.Claim, pack.Holder, error) {
	claim, holder, err := f.checkArchive(ctx)
	if err == nil && holder.Founding != 0 && holder.Epoch != f.ledger.Applied().Epoch {
		err = ErrWatching
	}
	return claim, holder, err
}

func (f *Fence) checkArchive(ctx context.Context) (claim pack.Claim, holder pack.Holder, err error) {
	record, _, err := f.ledger.ArchiveRecord() // first, since a later one could be ahead of the holder
	if err != nil {
		return claim, holder, err
	}
	claim, err = pack.ReadClaim(ctx, f.opts.Archive)
	history, sure := f.standing()
	if err != nil || !sure {
		return claim, holder, cmp.Or(err, ErrBehind)
	}
	holder, unheld := f.checkHolder(ctx, pack.Claim{Turn: max(claim.Turn, 1), History: history}, claim.Turn > 0 || f.ledger.Snapshot().Archived > 0)
	switch {
	case errors.Is(unheld, pack.ErrForeign):
	case claim.Turn == 0 && history.Floor() > 0:
		err = fmt.Errorf("this ledger comes from %v, and another may be using the archive: %w", history, ErrUntaken)
	case claim.Turn == 0:
		claim.History, err = history, f.checkPacksAreThere(ctx)
	case claim.History != history:
		err = fmt.Errorf("the archive belongs to another ledger, which comes from %v: %w", claim.History, readOnly(history, claim.History))
	case claim.Rev > f.ledger.Applied().Rev:
		err = fmt.Errorf("the archive has been purged of erasures or expiries that this replica lacks: if the ledger has lost them, %s", TakeOver)
	}
	return claim, holder, cmp.Or(err, unheld, f.checkAddress(record, claim, holder))
}

// checkPacksAreThere keeps a replica that was given the wrong bucket from moving its packs there.
func (f *Fence) checkPacksAreThere(ctx context.Context) (err error) {
	snap := f.ledger.Snapshot()
	for _, info := range snap.Packs[max(snap.Archived-3, 0):snap.Archived] {
		if _, _, err = f.opts.Archive.Open(ctx, info.Name()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err != nil {
		return errors.New("the archive lacks this ledger's packs: give this replica the same --archive as the others")
	}
	return nil
}

// checkAddress keeps a replica that was given the wrong archive from answering for the ledger's. The holder is the one written
// under the claim, so there is none if an operator has just given this archive to the ledger.
func (f *Fence) checkAddress(record ArchiveRecord, claim pack.Claim, holder pack.Holder) error {
	justTaken := claim.Turn > 0 && holder.Founding == 0
	if !record.Used || record.Address == f.opts.archiveAddress() || holder.Index >= record.HeldAt || justTaken {
		return nil
	}
	return fmt.Errorf("the ledger's archive is %s, and %s is no copy of that: give this replica the same --archive as the others. If the archive has moved, %s",
		record.Address, f.opts.archiveAddress(), TakeOver)
}

// raise returns nil if a purger that knows of the removals up to rev may change the archive. From then on no replica that knows of fewer removals may.
func (f *Fence) raise(ctx context.Context, rev uint64) error {
	claim, holder, err := f.checkHeld(ctx)
	if err == nil && holder.SharedRev != 0 && rev > max(holder.SharedRev, claim.Rev) {
		return ErrRestarted
	}
	wanted := pack.Claim{Turn: max(claim.Turn, 1), History: claim.History, Rev: rev}
	if err == nil && claim.Turn == 0 { // The leader may have yet to write a holder.
		err = f.ensureHolder(ctx)
	}
	if err == nil && (claim.Turn == 0 || claim.Rev < rev) {
		claim, err = wanted.Make(ctx, f.opts.Archive)
	}
	if err == nil && claim != wanted {
		return ErrBehind
	}
	return err
}

package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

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

// CheckClaim returns the archive's claim, or the first one to make, unless this ledger may not change the archive. It is safe at any time.
func (p *Purger) CheckClaim(ctx context.Context) (pack.Claim, error) {
	claim, _, err := p.checkHeld(ctx)
	return claim, err
}

func (p *Purger) checkHeld(ctx context.Context) (pack.Claim, pack.Holder, error) {
	claim, holder, err := p.checkArchive(ctx)
	if err == nil && holder.Founding != 0 && holder.Epoch != p.store.Applied().Epoch {
		err = ErrWatching
	}
	return claim, holder, err
}

func (p *Purger) checkArchive(ctx context.Context) (claim pack.Claim, holder pack.Holder, err error) {
	record, _, err := p.store.ArchiveRecord() // first, since a later one could be ahead of the holder
	if err != nil {
		return claim, holder, err
	}
	claim, err = pack.ReadClaim(ctx, p.store.opts.Archive)
	history, sure := p.standing()
	if err != nil || !sure {
		return claim, holder, cmp.Or(err, ErrBehind)
	}
	holder, unheld := p.checkHolder(ctx, pack.Claim{Turn: max(claim.Turn, 1), History: history}, claim.Turn > 0 || p.store.Snapshot().Archived > 0)
	switch {
	case errors.Is(unheld, pack.ErrForeign):
	case claim.Turn == 0 && history.Floor() > 0:
		err = fmt.Errorf("this ledger comes from %v, and another may be using the archive: %w", history, ErrUntaken)
	case claim.Turn == 0:
		claim.History, err = history, p.checkPacksAreThere(ctx)
	case claim.History != history:
		err = fmt.Errorf("the archive belongs to another ledger, which comes from %v: %w", claim.History, readOnly(history, claim.History))
	case claim.Rev > p.store.Applied().Rev:
		err = fmt.Errorf("the archive has been purged of erasures or expiries that this replica lacks: if the ledger has lost them, %s", TakeOver)
	}
	return claim, holder, cmp.Or(err, unheld, p.store.checkAddress(record, claim, holder))
}

// checkPacksAreThere keeps a replica that was given the wrong bucket from moving its packs there.
func (p *Purger) checkPacksAreThere(ctx context.Context) (err error) {
	snap := p.store.Snapshot()
	for _, info := range snap.Packs[max(snap.Archived-3, 0):snap.Archived] {
		if _, _, err = p.store.opts.Archive.Open(ctx, info.Name()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err != nil {
		return errors.New("the archive lacks this ledger's packs: give this replica the same --archive as the others")
	}
	return nil
}

// claim returns nil if the purger may change the archive. From then on no replica that knows of fewer removals may.
func (p *Purger) claim(ctx context.Context) error {
	_, rev := p.follow()
	claim, holder, err := p.checkHeld(ctx)
	if err == nil && holder.SharedRev != 0 && rev > max(holder.SharedRev, claim.Rev) {
		return ErrRestarted
	}
	wanted := pack.Claim{Turn: max(claim.Turn, 1), History: claim.History, Rev: rev}
	if err == nil && claim.Turn == 0 { // The leader may have yet to write a holder.
		err = p.ensureHolder(ctx)
	}
	if err == nil && (claim.Turn == 0 || claim.Rev < rev) {
		claim, err = wanted.Make(ctx, p.store.opts.Archive)
	}
	if err == nil && claim != wanted {
		return ErrBehind
	}
	return err
}

// inherit gives a peer's snapshot the purging that this store still owes. A put that began before the peer's purge may have ended after it.
func (s *Store) inherit(snap *Snapshot) error {
	own := s.Snapshot()
	if aside, err := s.log.Aside(); err != nil {
		return err
	} else if len(aside) > 0 {
		snap.Purged = min(snap.Purged, own.Purged)
	}
	if s.opts.Archive == nil {
		return nil
	}
	if len(own.Packs) == 0 {
		return s.doubtPurgedElsewhere(snap)
	}
	list, err := snap.Removals()
	removals, listed := pack.NewRemovals(list), map[[32]byte]bool{}
	for i := range snap.Packs {
		listed[snap.Packs[i].Sum] = true
	}
	expired := slices.DeleteFunc(slices.Clone(own.Packs), func(info pack.Info) bool { return listed[info.Sum] || !removals.Expired(info.Spans...) })
	snap.Packs, snap.Archived, snap.Purged = append(expired, snap.Packs...), len(expired)+snap.Archived, min(snap.Purged, own.Purged)
	return err
}

package store

import (
	"context"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// Snapshot.Purged is true of one archive's objects as they were. This file withdraws it when those may have been replaced by older copies.

// PurgeAgain has every removal purged from the archive once more. It is safe at any time.
func (p *Purger) PurgeAgain() { p.again.Store(true) }

func (p *Purger) startAgainIfAsked() error {
	if !p.again.Swap(false) {
		return nil
	}
	p.doneRev.Store(0)
	p.partial.Store(nil)
	p.done.Store(nil)
	p.passed.Clear()
	p.interrupted, p.distrusting = nil, true
	err := p.locked(p.snapshots.forgetArchivePurged)
	if err != nil {
		p.again.Store(true)
	}
	return err
}

// lookForReturnedData calls PurgeAgain if an object has what an erasure up to that revision took out. Old copies seldom come back alone.
func (j job) lookForReturnedData(ctx context.Context, info *pack.Info, purged uint64) error {
	erasures := slices.DeleteFunc(slices.Clone(j.removals.Between(0, purged)), func(r entry.Removal) bool { return r.Expiry() })
	if j.packs.Has(info) {
		return nil
	}
	return j.lookFor(ctx, info, erasures)
}

// lookFor calls PurgeAgain if an object has the data of some removals. Later ones do not count, since their purge may be under way.
func (j job) lookFor(ctx context.Context, info *pack.Info, purged []entry.Removal) error {
	purge := pack.Purge{Due: purged}
	if !purge.Concerns(info) {
		return nil
	}
	purge.Removals = pack.NewRemovals(purged)
	return j.packs.UseArchived(ctx, info, func(r *pack.Reader) error {
		stale, err := purge.Stale(r)
		if stale {
			j.opts.Log.Warn("erased data is back in the archive; purging all of it again", "pack", info.Name())
			j.PurgeAgain()
		}
		return err
	})
}

package store

import (
	"context"
	"slices"
	"time"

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

// A rewrite is the purge of a pack's slices for the removals after one revision and up to another. A power cut of the store can undo it until syncedAt.
type rewrite struct {
	info        pack.Info
	after, upTo uint64
	syncedAt    time.Time
}

func (j job) noteRewritten(info *pack.Info, after uint64) {
	wait := pack.SyncsWithin(j.opts.Archive)
	if wait == 0 {
		return
	}
	if stored, known := j.rewritten.Load(info.Sum); known {
		earlier, _ := stored.(*rewrite)
		after = min(after, earlier.after)
	}
	j.rewritten.Store(info.Sum, &rewrite{info: *info, after: after, upTo: j.rev, syncedAt: time.Now().Add(wait)})
}

// RecheckRewrites looks once more at each pack whose slices this replica has purged, once the archive has had time to sync them.
func (p *Purger) RecheckRewrites(ctx context.Context) error {
	for sum, stored := range p.rewritten.Range {
		r, _ := stored.(*rewrite)
		if time.Now().Before(r.syncedAt) || r.upTo > max(p.Purged(), p.Partly().Rev) {
			continue
		}
		err := p.onPack(ctx, &r.info, func(ctx context.Context, j job) error {
			if j.expired(r.info) {
				return nil
			}
			return j.lookFor(ctx, &r.info, j.removals.Between(r.after, r.upTo))
		})
		if holdsUpOnlyItself(err) {
			p.rewritten.CompareAndDelete(sum, r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

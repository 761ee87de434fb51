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
	err := p.locked(p.store.forgetArchivePurged)
	if err != nil {
		p.again.Store(true)
	}
	return err
}

func (s *Store) forgetArchivePurged() error {
	if s.Snapshot().Purged == 0 {
		return nil
	}
	snap, err := s.wholeSnapshot()
	if err != nil {
		return err
	}
	snap.Purged = 0
	return s.replaceSnapshot(snap)
}

// lookForReturnedData calls PurgeAgain if an object has what an erasure up to that revision took out. Old copies seldom come back alone.
func (j job) lookForReturnedData(ctx context.Context, info *pack.Info, purged uint64) error {
	erasures := j.between(0, purged)
	erasures.Due = slices.DeleteFunc(slices.Clone(erasures.Due), func(r entry.Removal) bool { return r.Expiry() })
	if !erasures.Concerns(info) || j.packs.Has(info) {
		return nil
	}
	return j.packs.UseArchived(ctx, info, func(r *pack.Reader) error {
		stale, err := erasures.Stale(r)
		if stale {
			j.store.opts.Log.Warn("erased data is back in the archive; purging all of it again", "pack", info.Name())
			j.PurgeAgain()
		}
		return err
	})
}

// doubtPurgedElsewhere keeps a peer's snapshot from vouching for this replica's archive, unless the ledger had that one by then.
func (s *Store) doubtPurgedElsewhere(snap *Snapshot) error {
	record, err := snap.ArchiveRecord()
	if record.Address != s.ArchiveAddress() {
		snap.Purged = 0
	}
	return err
}

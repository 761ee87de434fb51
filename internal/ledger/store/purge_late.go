package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/search"
)

// A late put cannot replace a purged pack or shard, since it is conditional. It can make one that has been deleted, or that
// was not yet there when its purge looked. These methods take such data away. They are safe beside the purger's other work.

// DeleteLateParts deletes the shards of every deleted segment and the slices of every deleted pack, and then the tombstones that are needed no longer.
// It passes over a segment that is still being deleted, and never had data of the removals up to rev.
func (p *Purger) DeleteLateParts(ctx context.Context, rev uint64, needless []pack.Tombstone) error {
	if _, err := p.Fence.CheckClaim(ctx); err != nil {
		return err
	}
	archive := p.opts.Archive
	tombstones, err := pack.Tombstones(ctx, archive)
	if err != nil || len(tombstones) == 0 {
		return err
	}
	view, err := p.search.look(ctx)
	if err != nil {
		return err
	}
	later := map[pack.Tombstone]bool{}
	for _, s := range view.Segments[search.Retired] {
		later[s.Tombstone()] = p.madeAfter(s, rev)
	}
	tombstones = slices.DeleteFunc(tombstones, func(t pack.Tombstone) bool { return later[t] })
	return parallel.Try(packsAtOnce, tombstones, func(_ int, t *pack.Tombstone) error {
		if err := t.DeleteParts(ctx, archive, p.keeps); err != nil || !slices.Contains(needless, *t) {
			return err
		}
		return t.Delete(ctx, archive)
	})
}

// keeps reports whether the snapshot names a pack that has not expired.
func (p *Purger) keeps(info *pack.Info) bool {
	snap, _ := p.follow()
	return slices.ContainsFunc(snap.Packs, func(named pack.Info) bool { return named.Sum == info.Sum && !p.expired(named) })
}

// PurgeLatePacks purges the packs that may have landed since a pass visited them for the removals after one revision and up to another.
// If locks are all that it fails for, it also says whose data has gone all the same. It leaves no lock to the passes, which do not
// look again at a pack that they have seen clean.
func (p *Purger) PurgeLatePacks(ctx context.Context, after, upTo uint64) (entry.PartialPurge, error) {
	snap := p.snapshots.latest() // first, so that a pack which is archived meanwhile shows its earlier version or counts as unarchived
	listed, replaced, err := pack.ListReplaced(ctx, p.opts.Archive)
	if err != nil {
		return entry.PartialPurge{}, err
	}
	var visits []visit
	for _, stray := range pack.Unnamed(pack.Unnamed(listed, snap.Packs), p.snapshots.latest().Packs) { // Such as one that has landed after it had expired.
		visits = append(visits, visit{&stray, func(ctx context.Context, j job) error { return j.purgeStray(ctx, stray) }})
	}
	strays := len(visits)
	for i := range snap.Packs {
		// If a pack's first put has landed late, it is the current version, or the pack's upload has made it an earlier one.
		if info, archived := &snap.Packs[i], i < snap.Archived; !archived || replaced[info.Sum] {
			visits = append(visits, visit{info, func(ctx context.Context, j job) error { return unlessLost(j.purgeObject(ctx, info, archived, after)) }})
		}
	}
	failures := make([]error, len(visits))
	err = parallel.Try(packsAtOnce, visits, func(i int, v *visit) error {
		failures[i] = p.visitLate(ctx, v, after, upTo)
		if i >= strays && errors.Is(failures[i], pack.ErrKept) { // A stray pack may be of any tenant.
			return nil
		}
		return failures[i]
	})
	if err != nil {
		return entry.PartialPurge{}, err
	}
	var locked []*pack.Info
	for i, failure := range failures {
		if failure != nil {
			locked = append(locked, visits[i].info)
		}
	}
	partial := p.partialBeside(locked, after, upTo)
	if len(partial.Except) == 0 {
		return partial, nil
	}
	return partial, cmp.Or(failures...)
}

func (p *Purger) visitLate(ctx context.Context, v *visit, after, upTo uint64) error {
	err := p.onPack(ctx, v.info, v.work)
	if purged := p.Purged(); err == nil || !holdsUpOnlyItself(err) || purged < upTo || purged >= p.Partly().Rev {
		return err
	}
	// The lock may hold up only a later removal.
	return p.onPack(ctx, v.info, func(ctx context.Context, j job) error {
		return unlessLost(j.packs.PurgeEarlier(ctx, v.info, j.between(after, upTo)))
	})
}

// unlessLost leaves a lost pack to the passes, which know from the search index whom it holds up.
func unlessLost(err error) error {
	if pack.Lost(err) {
		return nil
	}
	return err
}

package store

import (
	"context"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
)

// A late put cannot replace a purged pack or shard, since it is conditional. It can make one that has been deleted, or that
// was not yet there when its purge looked. These methods take such data away. They are safe beside the purger's other work.

// DeleteLateParts deletes the shards of every deleted segment and the slices of every deleted pack, and then the tombstones that are needed no longer.
func (p *Purger) DeleteLateParts(ctx context.Context, needless []pack.Tombstone) error {
	if _, err := p.CheckClaim(ctx); err != nil {
		return err
	}
	archive := p.store.opts.Archive
	tombstones, err := pack.Tombstones(ctx, archive)
	if err != nil {
		return err
	}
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
func (p *Purger) PurgeLatePacks(ctx context.Context, after, upTo uint64) error {
	snap := p.store.Snapshot() // first, so that a pack which is archived meanwhile shows its earlier version or counts as unarchived
	listed, replaced, err := pack.ListReplaced(ctx, p.store.opts.Archive)
	if err != nil {
		return err
	}
	var visits []visit
	for _, stray := range pack.Unnamed(pack.Unnamed(listed, snap.Packs), p.store.Snapshot().Packs) { // Such as one that has landed after it had expired.
		visits = append(visits, visit{&stray, func(ctx context.Context, j job) error { return j.purgeStray(ctx, stray) }})
	}
	for i := range snap.Packs {
		// If a pack's first put has landed late, it is the current version, or the pack's upload has made it an earlier one.
		if info, archived := &snap.Packs[i], i < snap.Archived; !archived || replaced[info.Sum] {
			visits = append(visits, visit{info, func(ctx context.Context, j job) error { return unlessLost(j.purgeObject(ctx, info, archived, after)) }})
		}
	}
	return parallel.Try(packsAtOnce, visits, func(_ int, v *visit) error {
		err := p.onPack(ctx, v.info, v.work)
		switch purged := p.Purged(); {
		case err == nil || !holdsUpOnlyItself(err):
			return err
		case purged < upTo: // A pass has yet to finish, and names the tenants that wait.
			return nil
		case purged < p.Partly().Rev: // The lock may hold up only a later removal, whose passes will not look for these.
			return p.onPack(ctx, v.info, func(ctx context.Context, j job) error {
				return unlessLost(j.packs.PurgeEarlier(ctx, v.info, j.between(after, upTo)))
			})
		default:
			return err
		}
	})
}

// unlessLost leaves a lost pack to the passes, which know from the search index whom it holds up.
func unlessLost(err error) error {
	if pack.Lost(err) {
		return nil
	}
	return err
}

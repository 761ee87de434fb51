package store

import (
	"context"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/search"
)

// A late put cannot replace a purged pack or shard, since it is conditional. It can make one again that has been deleted.
// These methods take such objects away. They are safe beside the purger's other work.

// DeleteLateShards deletes the shards of every deleted segment, and then the tombstones that are needed no longer.
func (p *Purger) DeleteLateShards(ctx context.Context, needless []search.Tombstone) error {
	if _, err := p.CheckClaim(ctx); err != nil {
		return err
	}
	archive := p.store.opts.Archive
	tombstones, err := search.Tombstones(ctx, archive)
	if err != nil {
		return err
	}
	return parallel.Try(purgedSegmentsAtOnce, tombstones, func(_ int, t *search.Tombstone) error {
		if err := t.DeleteShards(ctx, archive); err != nil || !slices.Contains(needless, *t) {
			return err
		}
		return t.Delete(ctx, archive)
	})
}

// PurgeLatePacks purges the packs that the snapshot does not name, such as one that has landed after it had expired.
// It is for removals up to rev, which a pass has visited.
func (p *Purger) PurgeLatePacks(ctx context.Context, rev uint64) error {
	listed, err := pack.ListVersions(ctx, p.store.opts.Archive)
	if err != nil {
		return err
	}
	return parallel.Try(packsAtOnce, pack.Unnamed(listed, p.store.Snapshot().Packs), func(_ int, stray *pack.Info) error {
		err := p.onPack(ctx, stray, func(ctx context.Context, j job) error { return j.purgeStray(ctx, *stray) })
		if holdsUpOnlyItself(err) && p.Purged() < rev { // The pass has yet to finish, and names the tenants that wait.
			return nil
		}
		return err
	})
}

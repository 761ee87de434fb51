package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/pack"
)

// A purge replaces a slice in place, and no replica has that pack's file. If the store answers before it syncs, its power cut can
// then lose the slice, or go back to the version with the removed data. So a replica keeps a copy of each slice on its disk from before
// the put until the store has had time to sync, and then looks at the pack once more. The copies also tell a restart where to look.
//
// A copy holds others' verdicts, which may be erased in that time. If this replica purges that slice again, it replaces the copy.
// If a peer does, the archive's slice then differs, and the peer has the copy. So no pass ends before it has deleted the copies that differ.

// Earlier releases would leave erased data in that folder.
var sliceCopies = version.Since(version.V5, "copies of the slices that a purge replaces")

const copiesDir = "replaced"

// A rewrite is the purge of a pack's slices for the removals after one revision and up to another. A power cut of the store can undo it until syncedAt.
// It is never changed, and only a job on its pack replaces it.
type rewrite struct {
	info        pack.Info
	after, upTo uint64
	syncedAt    time.Time
	// copied says that the folder may have copies. bytes is about their size, but leaves out an earlier run's.
	copied bool
	bytes  uint64
}

func (p *Purger) copies() pack.SliceCopies {
	return pack.SliceCopies{FS: p.opts.FS, Dir: p.opts.path(copiesDir)}
}

func (p *Purger) rewriteOf(info *pack.Info) *rewrite {
	stored, _ := p.rewritten.Load(info.Sum)
	r, _ := stored.(*rewrite)
	return r
}

func (p *Purger) rewrites() (all []*rewrite) {
	for _, stored := range p.rewritten.Range {
		r, _ := stored.(*rewrite)
		all = append(all, r)
	}
	return all
}

// noteRewritten begins the wait of r's pack again, and adds r to what is known of it.
func (j job) noteRewritten(r rewrite) {
	wait := pack.SyncsWithin(j.opts.Archive)
	if wait == 0 && !r.copied {
		return
	}
	if earlier := j.rewriteOf(&r.info); earlier != nil {
		r.after = min(r.after, earlier.after)
		r.copied = r.copied || earlier.copied
		r.bytes += earlier.bytes
	}
	r.upTo = j.rev
	r.syncedAt = time.Now().Add(wait)
	j.rewritten.Store(r.info.Sum, &r)
}

// keeper returns a pack.Purge's Replacing, for the removals after a revision.
func (j job) keeper(info *pack.Info, after uint64) func(name string, object []byte) error {
	if pack.SyncsWithin(j.opts.Archive) == 0 || !sliceCopies.On(j.ledger.Applied().Version) {
		return nil
	}
	return func(name string, object []byte) error {
		j.noteRewritten(rewrite{info: *info, after: after, copied: true, bytes: uint64(len(object))})
		return j.copies().Keep(info, name, object)
	}
}

// recallRewrites takes in the copies that an earlier run has left.
func (p *Purger) recallRewrites(ctx context.Context) error {
	if p.recalled.Load() {
		return nil
	}
	copied, err := p.copies().Packs()
	if err != nil {
		return err
	}
	named := p.snapshots.latest().Packs
	for _, info := range copied {
		if err := p.onPack(ctx, &info, func(_ context.Context, j job) error {
			i := slices.IndexFunc(named, func(other pack.Info) bool { return other.Sum == info.Sum })
			if i < 0 || j.opts.Archive == nil {
				return j.copies().Drop(&info)
			}
			j.noteRewritten(rewrite{info: named[i], copied: true})
			return nil
		}); err != nil {
			return err
		}
	}
	p.recalled.Store(true)
	return nil
}

// purgeCopies follows the purge of the archive, and deletes the copies that may have what that has taken out.
func (p *pass) purgeCopies(ctx context.Context) error {
	if err := p.recallRewrites(ctx); err != nil {
		return err
	}
	return parallel.Try(packsAtOnce, p.rewrites(), func(_ int, listed **rewrite) error {
		return p.onPack(ctx, &(*listed).info, func(ctx context.Context, j job) error {
			r := j.rewriteOf(&(*listed).info)
			if r == nil || !r.copied || !p.between(p.Purged(), p.rev).Concerns(&r.info) && !j.expired(r.info) {
				return nil
			}
			return j.compareCopies(ctx, r, p.rev)
		})
	})
}

// compareCopies puts back the slices that the archive has lost, and deletes the copies that it has replaced.
// It has everything purged again if either may have brought back data of the removals up to a revision.
func (j job) compareCopies(ctx context.Context, r *rewrite, purged uint64) error {
	if j.expired(r.info) {
		return j.copies().Drop(&r.info)
	}
	var putBack bool
	useless, err := j.copies().Compare(ctx, j.packs.Archive, &r.info, func(name string) {
		j.opts.Log.Warn("the archive has lost a slice that it had acknowledged; sending it again", "slice", name)
		putBack = true
	})
	if putBack {
		j.noteRewritten(rewrite{info: r.info, after: r.after, copied: true})
		if j.hasPut.Load() {
			j.PurgeAgain()
		}
	}
	if err != nil || len(useless) == 0 {
		return err
	}
	if err := j.lookFor(ctx, &r.info, j.removals.Between(min(r.after, purged), purged)); !holdsUpOnlyItself(err) {
		return err
	}
	return j.copies().DropSome(&r.info, useless)
}

// RecheckRewrites looks once more at each pack whose slices this replica has purged, once the archive has had time to sync them.
// The oldest copies go early while they take more than the room that is left.
func (p *Purger) RecheckRewrites(ctx context.Context, room uint64) error {
	if err := p.recallRewrites(ctx); err != nil {
		return err
	}
	var failure error
	var bytes uint64
	rewrites := p.rewrites()
	slices.SortFunc(rewrites, func(a, b *rewrite) int { return b.syncedAt.Compare(a.syncedAt) })
	for _, r := range rewrites {
		bytes += r.bytes
		synced := !time.Now().Before(r.syncedAt)
		// A long pass must not keep copies, but data that it has yet to reach is no sign of a power cut.
		mayLook := synced && r.upTo <= max(p.Purged(), p.Partly().Rev)
		if !mayLook && (!r.copied || !synced && bytes <= room) {
			continue
		}
		err := p.onPack(ctx, &r.info, func(ctx context.Context, j job) error { return j.recheck(ctx, r, mayLook) })
		if !holdsUpOnlyItself(err) {
			return err
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// recheck gives up a rewrite's copies, unless the archive has needed one. With look it also ends the rewrite.
func (j job) recheck(ctx context.Context, r *rewrite, look bool) error {
	if r.copied && j.rewriteOf(&r.info) == r {
		if err := j.compareCopies(ctx, r, j.Purged()); err != nil {
			return err
		}
	}
	if j.rewriteOf(&r.info) != r { // Its wait has begun again.
		return nil
	}
	var loss error
	if look && !j.expired(r.info) {
		if loss = j.lookFor(ctx, &r.info, j.removals.Between(r.after, r.upTo)); !holdsUpOnlyItself(loss) {
			return loss
		}
	}
	if err := j.copies().Drop(&r.info); err != nil {
		return err
	}
	if look {
		j.rewritten.Delete(r.info.Sum)
	} else {
		j.rewritten.Store(r.info.Sum, &rewrite{info: r.info, after: r.after, upTo: r.upTo, syncedAt: r.syncedAt})
	}
	return loss
}

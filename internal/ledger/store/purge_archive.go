package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/search"
)

const (
	// packsAtOnce is how many packs a pass works on. Nearly all of that work is waiting for the archive.
	packsAtOnce = 16
	// lockedRest is how many times as long as it took a try is put off after it has met a locked version, which may be so for years.
	lockedRest = 1000
)

// A pass takes the removals up to rev out of the packs of one snapshot. Later removals do not make it begin again,
// and nor does an archive that fails, so it ends however often they come.
type pass struct {
	*Purger
	snap *Snapshot
	rev  uint64
	// adopted is the store's count when the pass began.
	adopted uint64
	// discarded has the packs that had expired by then.
	discarded map[[32]byte]bool
	// believed is the answer of believesIndex.
	believed bool
	// folderVisited and archiveVisited say that nothing is left to do there but for the packs in unpurged, which are kept by their sums.
	folderVisited, archiveVisited bool
	unpurged                      sync.Map
}

// A passage is how the purge of an object ended, and when to try again if it failed.
type passage struct {
	err   error
	retry time.Time
}

// RetryAfterLock returns when to repeat a try that began then, and has just met a locked version.
func RetryAfterLock(began time.Time) time.Time {
	return began.Add(min(lockedRest*time.Since(began), time.Hour))
}

// holdsUpOnlyItself reports whether other packs can be purged after one has ended with this error.
func holdsUpOnlyItself(err error) bool {
	return err == nil || pack.Lost(err) || errors.Is(err, pack.ErrKept)
}

// purgeArchive visits the snapshot's packs, since one that is not known to be archived may be there too. So may some
// that it does not name: a lost history's, or those of a replica that had another window.
func (p *pass) purgeArchive(ctx context.Context) error {
	snap, archive := p.snap, p.opts.Archive
	switch {
	case archive == nil && snap.Archived > 0:
		return errNoArchive
	case archive == nil || snap.Purged >= p.rev && len(p.discarded) == 0:
		p.archiveVisited = true
		return nil
	}
	if err := p.claim(ctx); err != nil {
		return err
	}
	var err error
	if p.believed, err = p.believesIndex(); err != nil {
		return err
	}
	known := p.knownIn(snap, p.rev)
	known.narrow(ctx, p.Purger)
	view, failure := p.purgeIndexed(ctx, known)
	if failure == nil {
		failure = p.settleIndex(ctx, known, view)
	}
	if !holdsUpOnlyItself(failure) {
		return failure
	}
	listed, err := pack.ListVersions(ctx, archive)
	if err != nil {
		return err
	}
	err = p.purgeUnindexed(ctx, known, view, listed)
	p.archiveVisited = failure == nil && holdsUpOnlyItself(err)
	return cmp.Or(err, failure)
}

// purgeUnindexed visits the packs for which a view that has been purged does not vouch.
func (p *pass) purgeUnindexed(ctx context.Context, known knownPacks, view *search.View, listed []pack.Info) error {
	var visits []visit
	for i := range p.snap.Packs {
		info := &p.snap.Packs[i]
		_, covered := view.Cover(info.Sum)
		if !p.believed || !covered || i >= p.snap.Archived || p.discarded[info.Sum] || known.concerned(i, known.expiries) {
			visits = append(visits, p.visitNamed(i))
		}
	}
	for _, stray := range pack.Unnamed(pack.Unnamed(listed, p.snap.Packs), p.snapshots.latest().Packs) {
		visits = append(visits, visit{&stray, func(ctx context.Context, j job) error { return j.purgeStray(ctx, stray) }})
	}
	return p.visitAll(ctx, visits)
}

// purgeStray waits for an operator where a lost history's erasure may apply, since a peer's pack must stay whole.
func (j job) purgeStray(ctx context.Context, stray pack.Info) error {
	purge := j.whole(j.rev)
	if _, err := j.prepareObject(ctx, &stray, purge); err != nil && !pack.Lost(err) {
		return err
	}
	if err := j.packs.PurgeStray(ctx, stray, purge); err != nil {
		return err
	}
	return j.packs.RequireNoneIn(ctx, stray, j.wholeRest(j.rev), j.pastHead)
}

// A visit is what a pass has to do for one pack.
type visit struct {
	info *pack.Info
	work func(context.Context, job) error
}

func (p *pass) visitNamed(i int) visit {
	info := &p.snap.Packs[i]
	return visit{info, func(ctx context.Context, j job) error {
		j.consistent = p.believed
		err := j.purgeObject(ctx, info, i < p.snap.Archived, p.snap.Purged)
		if pack.Lost(err) && p.ledger.ReadsUntil(ctx).expiredBy(j.removals, info) {
			return j.packs.Discard(ctx, info)
		}
		return err
	}}
}

// fromAnywhere rotates a list at random, so that replicas share the work on it.
func fromAnywhere[T any](list []T) []T {
	start := rand.IntN(len(list) + 1)
	return slices.Concat(list[start:], list[:start])
}

// visitAll makes the visits that have not yet succeeded.
func (p *pass) visitAll(ctx context.Context, visits []visit) error {
	failures := make([]error, len(visits))
	stopped := parallel.Try(packsAtOnce, fromAnywhere(visits), func(i int, v *visit) error {
		known, _ := p.passed.Load(v.info.Sum)
		last, tried := known.(passage)
		if began := time.Now(); !tried || last.err != nil && began.After(last.retry) {
			last = passage{err: p.onPack(ctx, v.info, v.work)}
			if errors.Is(last.err, pack.ErrKept) {
				last.retry = RetryAfterLock(began)
			}
			p.passed.Store(v.info.Sum, last)
		}
		if !holdsUpOnlyItself(last.err) {
			return last.err
		}
		if last.err != nil {
			p.unpurged.Store(v.info.Sum, true)
		}
		failures[i] = last.err
		return nil
	})
	return cmp.Or(stopped, cmp.Or(failures...))
}

package shipping

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const (
	deletesAtOnce = 8
	// sweepPasses are enough to delete the objects, then their earlier versions, and then to see none.
	sweepPasses = 5
)

var errLeft = errors.New("the archive still lists a part of the backup that should be gone")

// sweep succeeds once a listing has no version of anything that the base makes needless.
func (w *Writer) sweep(ctx context.Context) error {
	if err := w.checkSeries(ctx); err != nil {
		return err
	}
	base := w.compaction.base
	if err := w.cutAt(ctx, base.last); err != nil {
		return err
	}
	if err := w.merge(ctx); err != nil {
		return err
	}
	for range sweepPasses {
		clean, err := w.sweepOnce(ctx)
		switch {
		case errors.Is(err, pack.ErrKept) && !w.removedBetween(w.Purged(), base.rev):
			return nil // An object lock is no failure until it holds up a purge.
		case err != nil:
			return err
		case clean:
			return nil
		}
	}
	return errLeft
}

func (w *Writer) removedBetween(after, upTo uint64) bool {
	return after < upTo && len(w.leader.Store.Removals().Between(after, upTo)) > 0
}

// cutAt ships again the end of a piece that has entries on both sides of a base, since its start may hold removed data.
func (w *Writer) cutAt(ctx context.Context, base uint64) error {
	pieces := w.objects().of(w.series, kindPiece)
	_, end := pieces.since(base).chain(base)
	if mixed, _ := pieces.chain(base); len(mixed) > 0 {
		return w.ship(ctx, end, mixed[0].last)
	}
	return nil
}

func (w *Writer) merge(ctx context.Context) error {
	packed := w.leader.Store.Snapshot().Index
	chain, end := w.objects().of(w.series, kindPiece).chain(packed)
	if run := mergeable(chain.since(packed)); len(run) > 0 {
		return w.ship(ctx, run[0].after, end)
	}
	return nil
}

func (w *Writer) sweepOnce(ctx context.Context) (clean bool, _ error) {
	if w.shippingAfter.Load() < w.compaction.base.last { // A piece from before the base may yet land.
		return false, store.ErrBehind
	}
	began := time.Now()
	names, err := w.leader.Archive.ListVersions(ctx, prefix)
	if err != nil {
		return false, err
	}
	current, err := w.list(ctx)
	if err != nil {
		return false, err
	}
	needless, err := w.needless(current, parseAll(names))
	if err != nil {
		return false, err
	}
	if err := w.readBack(ctx, w.successors(current, needless)); err != nil {
		return false, err
	}
	// This is the fence: nothing that was listed is a later leader's, or a later ledger's.
	if err := w.checkSeries(ctx); err != nil {
		return false, err
	}
	if w.leader.Confirm() != nil {
		return false, store.ErrBehind
	}
	// Object locks end in this order, and the first that holds ends the deleting.
	slices.SortFunc(needless, func(a, b object) int {
		return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.term, b.term), cmp.Compare(a.last, b.last))
	})
	if err := w.noteRecordedBases(needless); err != nil {
		return false, err
	}
	w.notePurged(needless)
	w.lastSweep.Store(&sweepListing{began: began, left: needless})
	return len(needless) == 0, w.discard(ctx, needless, setOf(current))
}

// notePurged goes as far as the last base that nothing left is older than. Under an object lock something later is always left.
func (w *Writer) notePurged(left objects) {
	for c := &w.compaction; len(c.unswept) > 0; c.unswept = c.unswept[1:] {
		base := c.unswept[0]
		if w.anyBefore(left, base.last) {
			return
		}
		w.notePurgedTo(store.Base{Last: base.last, Rev: base.rev})
	}
}

func (w *Writer) notePurgedTo(base store.Base) {
	if base.Last >= w.purgedBase.Load() {
		w.purgedBase.Store(base.Last)
		w.purged.Store(base.Rev)
	}
}

// anyBefore reports whether any of the needless objects may hold data that the base at that entry has lost.
func (w *Writer) anyBefore(needless objects, base uint64) bool {
	return slices.ContainsFunc(needless, func(o object) bool { return o.series != w.series || o.after < base })
}

// A sweepListing has the needless objects of which a listing found any version.
type sweepListing struct {
	began time.Time
	left  objects
}

// SweptSince reports whether a listing that began after that time has found nothing from before a base. If there has been
// no listing since, it asks for one.
func (w *Writer) SweptSince(then time.Time, base uint64) bool {
	listing := w.lastSweep.Load()
	if listing == nil || listing.began.Before(then) {
		w.sweepWanted.Store(true)
		return false
	}
	return !w.anyBefore(listing.left, base)
}

// discard deletes current objects first, since a lock on one earlier version must not keep those in every listing.
func (w *Writer) discard(ctx context.Context, needless objects, current map[object]bool) error {
	if listed := needless.where(func(o object) bool { return current[o] }); len(listed) > 0 {
		return parallel.Try(deletesAtOnce, listed, func(_ int, o *object) error { return w.leader.Archive.Delete(ctx, o.name()) })
	}
	return parallel.Try(deletesAtOnce, needless, func(_ int, o *object) error { return pack.DeleteEarlier(ctx, w.leader.Archive, o.name()) })
}

func setOf(all objects) map[object]bool {
	set := make(map[object]bool, len(all))
	for _, o := range all {
		set[o] = true
	}
	return set
}

// needless returns those of the objects with any version that can go, given the current ones, which were listed later.
func (w *Writer) needless(current, versioned objects) (objects, error) {
	c := &w.compaction
	if err := c.forgetLost(setOf(current)); err != nil {
		return nil, err
	}
	chain, end := current.of(w.series, kindPiece).since(c.base.last).chain(c.base.last)
	for _, other := range current {
		sameLog := other.turn == w.series.turn && other.history == w.series.history
		if other.kind == kindSnapshot && sameLog && current.reach(other.series) > end {
			return nil, store.ErrBehind
		}
	}
	if end < w.began { // Until then, another ledger's backup may be the better one.
		return nil, store.ErrBehind
	}
	needed := setOf(slices.Concat(chain, c.baseObjects()))
	// An earlier history's series may have verdicts whose loss the operator accepted. It cannot be read here, so any removal ends it.
	spareEarlier := !w.removedBetween(0, c.base.rev)
	return versioned.where(func(o object) bool {
		ahead := o.series == w.series && o.kind == kindPiece && o.after > end // of one that is on its way
		spared := spareEarlier && w.series.history.Replaces(o.history)
		return !needed[o] && !ahead && !spared
	}), nil
}

// successors returns the current objects that take the place of the needless ones.
func (w *Writer) successors(current, needless objects) objects {
	if len(needless) == 0 {
		return nil
	}
	c := &w.compaction
	chain, _ := current.of(w.series, kindPiece).since(c.base.last).chain(c.base.last)
	return append(c.baseObjects(), chain.where(func(piece object) bool {
		return slices.ContainsFunc(needless, func(o object) bool { return o.series != w.series || o.after < piece.last && piece.after < o.last })
	})...)
}

func (c *compaction) baseObjects() objects {
	return append(slices.Collect(maps.Values(c.rows)), c.base.object)
}

// forgetLost has the base put again if the archive lacks any of it.
func (c *compaction) forgetLost(current map[object]bool) error {
	before := len(c.rows)
	maps.DeleteFunc(c.rows, func(_ string, o object) bool { return !current[o] })
	if len(c.rows) == before && current[c.base.object] {
		return nil
	}
	c.staged, c.base = nil, nil
	return errors.New("part of the backup has left the archive, and is put there again")
}

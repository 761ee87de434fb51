package shipping

import (
	"context"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// sweepEvery bounds how long a put that lands late, or an object that is lost, goes unnoticed.
const sweepEvery = time.Minute

// compaction is the state of Compact. A snapshot of the store is first staged, then the base, and then swept for.
type compaction struct {
	// staged has its rows in the archive, and waits for its packs to be, and for the log up to where the writer began. So a series
	// has no base, and counts for nothing, until it is whole. It is not given up just because there is a later
	// snapshot, or an archive that is always a pack behind would never get a base.
	staged *base
	// base is the last whose snapshot this writer has put.
	base *base
	// unswept are the snapshots that it has put, in order, of which something earlier may be left.
	unswept objects
	// sweptAt is zero until a sweep for that base has succeeded.
	sweptAt time.Time
	// rows are those that this writer has put and not given up, by file. An earlier leader may yet delete its own.
	rows map[string]object
}

type base struct {
	object
	// content is empty if nothing has been packed.
	content    []byte
	files      []string
	unarchived []pack.Info
}

// Compact makes the store's snapshot the base, and deletes what that makes needless. That is how removed data leaves the backup.
func (w *Writer) Compact(ctx context.Context) error {
	if err := w.scrub(ctx); err != nil {
		return err
	}
	c := &w.compaction
	if c.staged != nil && w.stranded(c.staged) {
		c.staged = nil
	}
	if c.staged == nil && (c.base == nil || c.base.last != w.leader.Store.Snapshot().Index) {
		if err := w.stage(ctx); err != nil {
			return err
		}
	}
	if c.staged != nil && w.ready(c.staged) {
		if err := w.commit(ctx); err != nil {
			return err
		}
	}
	if w.sweepWanted.Swap(false) {
		c.sweptAt = time.Time{}
	}
	if c.base == nil || time.Since(c.sweptAt) < sweepEvery {
		return nil
	}
	if err := w.sweep(ctx); err != nil {
		return err
	}
	c.sweptAt = time.Now()
	return nil
}

// ready reports whether the archive has all that a recovery from a staged base needs: its packs, its log and its key.
func (w *Writer) ready(staged *base) bool {
	return w.archived(staged.unarchived) && w.endFrom(staged) >= w.began && w.leader.Listed() >= w.keyRev
}

// endFrom returns the last entry that a recovery from the base would have.
func (w *Writer) endFrom(b *base) uint64 {
	_, end := w.objects().of(w.series, kindPiece).chain(b.last)
	return end
}

// stranded reports whether entries that a staged base waits for have been packed, and so will never be shipped.
func (w *Writer) stranded(staged *base) bool {
	return w.endFrom(staged) < min(w.began, w.leader.Store.Snapshot().Index)
}

func (w *Writer) stage(ctx context.Context) error {
	if err := w.checkSeries(ctx); err != nil {
		return err
	}
	packed := w.leader.Store.Snapshot().Index
	if packed == 0 {
		w.compaction.staged = &base{object: w.newObject(kindSnapshot, 0, 0)}
		return nil
	}
	snap, content, err := w.leader.Store.SnapshotAndFile()
	if err == nil { // By the time that it is the base, the log may lack these entries.
		err = w.cutAt(ctx, snap.Index)
	}
	if err == nil {
		err = w.putRows(ctx, snap)
	}
	if err != nil && w.leader.Store.Snapshot().Index != packed {
		return store.ErrBehind
	} else if err != nil {
		return err
	}
	staged := &base{object: w.newObject(kindSnapshot, snap.Index, snap.Index), content: content, files: snap.RowFiles(), unarchived: snap.Packs[snap.Archived:]}
	staged.rev = snap.Rev
	w.compaction.staged = staged
	return nil
}

func (w *Writer) putRows(ctx context.Context, snap *store.Snapshot) error {
	rows := w.compaction.rows
	files := slices.DeleteFunc(snap.RowFiles(), func(file string) bool { return rows[file].file != "" })
	put := make(objects, len(files))
	err := parallel.Try(piecesAtOnce, files, func(i int, file *string) error {
		o := w.newObject(kindRows, snap.Index, snap.Index)
		o.file = *file
		content, err := snap.ReadRows(o.file)
		if err == nil {
			err = w.put(ctx, o, content, inACrowd)
		}
		if err == nil {
			put[i] = o
		}
		return err
	})
	for _, o := range put.of(w.series, kindRows) {
		rows[o.file] = o
	}
	return err
}

// archived reports whether the store waits to archive none of the packs.
func (w *Writer) archived(packs []pack.Info) bool {
	snap := w.leader.Store.Snapshot()
	return len(pack.Unnamed(packs, snap.Packs[snap.Archived:])) == len(packs)
}

func (w *Writer) commit(ctx context.Context) error {
	c := &w.compaction
	if err := w.checkSeries(ctx); err != nil {
		return err
	}
	if err := w.put(ctx, c.staged.object, c.staged.content, inACrowd); err != nil {
		return err
	}
	c.base = &base{object: c.staged.object, files: c.staged.files}
	c.unswept = append(c.unswept, c.base.object)
	c.staged = nil
	c.sweptAt = time.Time{}
	maps.DeleteFunc(c.rows, func(file string, _ object) bool { return !slices.Contains(c.base.files, file) })
	return nil
}

package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

func packsIn(fs vfs.FS, dir string) pack.Folder {
	return pack.Folder{FS: fs, Dir: fs.PathJoin(dir, store.PacksDir)}
}

// takeSnapshot puts the source's snapshot and packs in place of the entries that they stand for.
// Writing the snapshot is the one step that does so, and it leaves the backup no older than it was.
func (t *taker) takeSnapshot(ctx context.Context) error {
	from := store.Source(func(name string, offset uint64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		chunk, err := t.client.Chunk(ctx, t.From, name, offset)
		t.AddedBytes += uint64(len(chunk))
		return chunk, err
	})
	snap, err := from.Snapshot()
	if err == nil && snap.Index < t.snapshot.Index {
		err = errors.New("it is older than the backup's")
	}
	if err != nil {
		return fmt.Errorf("%w the snapshot from %s: %w", errNotFetched, t.From, err)
	}
	if err := t.join(snap); err != nil {
		return err
	}
	if err := snap.CopyRows(t.fs, t.dir); err != nil {
		return fmt.Errorf("%w the snapshot from %s: %w", errNotFetched, t.From, err)
	}
	if err := t.checkArchive(ctx, snap); err != nil {
		return err
	}
	for i := snap.Archived; i < len(snap.Packs); i++ {
		if !packsIn(t.fs, t.dir).Has(&snap.Packs[i]) { // The source may not have purged it yet.
			t.manifest.Purged = min(t.manifest.Purged, snap.Purged)
		}
	}
	if err := from.CopyPacks(ctx, snap, packsIn(t.fs, t.dir)); err != nil {
		// The source may have archived or deleted one meanwhile.
		if later, _ := from.Snapshot(); later != nil && (later.Archived != snap.Archived || later.Purged != snap.Purged) {
			return t.takeSnapshot(ctx)
		}
		return fmt.Errorf("%w the packs from %s: %w", errNotFetched, t.From, err)
	}
	if snap.Index >= t.last.Index {
		if snap.Start, err = t.log.Restart(); err != nil {
			return err
		}
		t.dropDoubtAt(snap.Last().Term)
		t.last, t.unchecked = snap.Last(), nil
	}
	// The manifest goes first, to name the cluster and the version.
	if err := t.writeManifest(); err != nil {
		return err
	}
	if err := snap.Write(t.fs, t.dir); err != nil {
		return err
	}
	t.snapshot, t.uncheckedSnapshot, t.manifest.Entries = snap, false, t.last.Index
	return t.log.Trim(snap.Start)
}

// checkSnapshot makes sure that a source which has packed less has the entry with which the backup's ends.
func (t *taker) checkSnapshot(ctx context.Context) error {
	run, err := t.client.Entries(ctx, t.From, t.snapshot.Index)
	if err != nil {
		return fmt.Errorf("%w entry %d from %s: %w", errNotFetched, t.snapshot.Index, t.From, err)
	}
	entries, err := readFrames(run.Frames)
	if err != nil || len(entries) == 0 { // With none, it has packed that entry meanwhile, and its snapshot will do.
		return err
	}
	if position(entries[0]) != t.snapshot.Last() || t.snapshot.UsesTermAgain(new(store.Snapshot), entries[0]) {
		return errAnotherLedger
	}
	t.uncheckedSnapshot = false
	return nil
}

// purge takes out of the backup what the removals in its snapshot have taken out of the ledger.
func (t *taker) purge(ctx context.Context) error {
	if err := t.snapshot.PurgeCopy(ctx, t.log, packsIn(t.fs, t.dir), t.manifest.Purged); err != nil {
		return err
	}
	t.manifest.Purged = t.snapshot.Rev
	return t.writeManifest()
}

// checkArchive reads back the packs that a snapshot leaves to the archive, before the backup gives up its
// own entries for them. A new backup has none to lose, and only makes sure that it has the right archive.
func (t *taker) checkArchive(ctx context.Context, snap *store.Snapshot) error {
	known := map[[32]byte]bool{}
	for i := range t.snapshot.Packs {
		known[t.snapshot.Packs[i].Sum] = true
	}
	archived, folder := snap.Packs[:snap.Archived], packsIn(t.fs, t.dir)
	if t.last.Index == 0 {
		archived = archived[max(len(archived)-1, 0):]
	}
	folder.Archive = t.archive
	for i := range archived {
		if known[archived[i].Sum] {
			continue
		}
		if t.archive == nil {
			return errNoArchive
		}
		if err := folder.Check(ctx, &archived[i]); err != nil {
			return fmt.Errorf("the backup keeps what it has, which may now be the only copy: %w", err)
		}
	}
	return nil
}

// join checks that a snapshot is of the backup's entries, and finds any that follow it.
func (t *taker) join(snap *store.Snapshot) error {
	if snap.Index >= t.last.Index {
		if snap.Term(t.last.Index) != t.last.Term || snap.UsesTermAgain(t.snapshot, t.unchecked) {
			return errAnotherLedger
		}
		return nil
	}
	before := t.snapshot.Last()
	_, err := t.log.Scan(t.snapshot.Start, func(e *raftpb.Entry, _ uint64, at disklog.Place) error {
		if snap.Start = at; e.GetIndex() > snap.Index {
			return errFound
		}
		before = position(e)
		return nil
	})
	switch {
	case err == nil:
		return fmt.Errorf("the backup is damaged after entry %d: begin a new one in an empty folder", before.Index)
	case !errors.Is(err, errFound):
		return err
	case before != snap.Last():
		return errAnotherLedger
	}
	return nil
}

// eachPack checks the snapshot's rows, and visits the packs that a backup holds. It may lack only those that are archived.
func eachPack(fs vfs.FS, dir string, snap *store.Snapshot, visit func(*pack.Info) error) error {
	if err := snap.CheckRows(); err != nil {
		return fmt.Errorf("the backup is damaged: %w", err)
	}
	for i := range snap.Packs {
		if info := &snap.Packs[i]; i >= snap.Archived || packsIn(fs, dir).Has(info) {
			if err := visit(info); err != nil {
				return fmt.Errorf("the backup is damaged: %w", err)
			}
		}
	}
	return nil
}

// restoreSnapshot gives an empty data folder the backup's packs and snapshot.
func restoreSnapshot(ctx context.Context, fs vfs.FS, dir string, snap store.Snapshot, to Target) error {
	if snap.Index == 0 {
		return nil
	}
	if err := eachPack(fs, dir, &snap, func(info *pack.Info) error {
		return store.SourceAt(fs, dir).CopyPack(ctx, info, packsIn(to.FS, to.Dir))
	}); err != nil {
		return err
	}
	snap.Start, snap.Purged = disklog.Start, 0 // The archive may be an older copy too.
	return snap.Write(to.FS, to.Dir)
}

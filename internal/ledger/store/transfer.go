package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

const chunkBytes = 1 << 20

// A Source returns a chunk of another replica's snapshot, or of one of its parts or packs, and less than a whole chunk only at the end.
type Source func(name string, offset uint64) ([]byte, error)

// SourceAt returns a data folder, or a backup, as a Source.
func SourceAt(disk vfs.FS, dir string) Source {
	return func(name string, offset uint64) ([]byte, error) {
		switch kind := strings.TrimLeft(name, "0123456789abcdef"); {
		case kind == ".pack":
			name = disk.PathJoin(PacksDir, name)
		case kind == partSuffix:
			name = disk.PathJoin(partsDir, name)
		case name != SnapshotFile:
			return nil, entry.ErrInvalid
		}
		file, err := disk.Open(disk.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		chunk := make([]byte, chunkBytes)
		n, err := file.ReadAt(chunk, int64(min(offset, math.MaxInt64-chunkBytes)))
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return chunk[:n], err
	}
}

func (from Source) copy(to io.Writer, name string) error {
	for offset := uint64(0); ; {
		chunk, err := from(name, offset)
		if err == nil && len(chunk) > 0 {
			_, err = to.Write(chunk)
		}
		if offset += uint64(len(chunk)); err != nil || len(chunk) < chunkBytes {
			return err
		}
	}
}

// CopyPack adds or replaces one pack.
func (from Source) CopyPack(ctx context.Context, info *pack.Info, to pack.Folder) error {
	if _, err := to.Save(ctx, func(w io.Writer) (pack.Info, error) { return *info, from.copy(w, info.Name()) }); err != nil {
		return fmt.Errorf("copy %s: %w", info.Name(), err)
	}
	return nil
}

// Snapshot returns the source's snapshot.
func (from Source) Snapshot() (*Snapshot, error) {
	var b bytes.Buffer
	if err := from.copy(&b, SnapshotFile); err != nil {
		return nil, err
	}
	snap, err := decodeSnapshot(b.Bytes(), from)
	if errors.Is(err, disklog.ErrDamaged) {
		return nil, errors.New("it changed while it was being copied, or is damaged")
	}
	return snap, err
}

// CopyPacks gives a folder those of a snapshot's packs that are not archived. If it is cut
// short, it goes on from there the next time.
func (from Source) CopyPacks(ctx context.Context, snap *Snapshot, to pack.Folder) error {
	for i := snap.Archived; i < len(snap.Packs); i++ {
		if info := &snap.Packs[i]; !to.Has(info) {
			if err := from.CopyPack(ctx, info, to); err != nil {
				return err
			}
		}
	}
	// A try that was cut short may have left a file that is not yet durable.
	return to.Sync()
}

// Fetch returns a peer's snapshot, once the store has all that is needed to take it.
func (s *Store) Fetch(ctx context.Context, from Source) (*Snapshot, error) {
	snap, err := from.Snapshot()
	if err != nil {
		return nil, err
	}
	var last *raftpb.Entry
	applied := s.Applied().Index
	if entries, err := s.Entries(applied, applied+1, 0); err == nil { // It may be packed, or damaged.
		last = entries[0]
	}
	if snap.UsesTermAgain(s.Snapshot(), last) {
		return nil, errors.New("it lacks entries that were committed here, so the others have been rolled back: keep this data folder")
	}
	// The archive is not asked: whatever is wrong with it must not keep a replica from voting.
	if snap.Archived > 0 && s.opts.Archive == nil {
		return nil, errNoArchive
	}
	s.Snapshots.fetched.Store(snap.Index)
	if err := cmp.Or(forgetPurged(&s.opts), snap.fetchRows(s.opts.FS, s.opts.Dir)); err != nil {
		return nil, err
	}
	return snap, errors.Join(from.CopyPacks(ctx, snap, s.packs), s.inherit(snap))
}

// Install replaces the whole log with a fetched snapshot that is ahead of all that is applied. It
// belongs to the goroutine that writes. The store must then be opened again.
func (s *Store) Install(snap *Snapshot) (err error) {
	s.Snapshots.replacing.Lock()
	defer s.Snapshots.replacing.Unlock()
	s.Snapshots.installed = true
	if err := s.requireVersion(snap.Version); err != nil {
		return err
	}
	if snap.Start, err = s.log.Restart(); err != nil {
		return err
	}
	return snap.Write(s.opts.FS, s.opts.Dir)
}

// Adopt takes a fetched snapshot of entries before upTo as if it had packed them itself. It is
// the way past a damaged entry that the peers have packed.
func (s *Store) Adopt(snap *Snapshot, upTo uint64) error {
	own := s.Snapshot()
	if snap.Index <= own.Index || snap.Index >= upTo {
		return fmt.Errorf("its snapshot is at entry %d, and the log here has %d to %d", snap.Index, own.Index+1, upTo)
	}
	term, err := s.Term(snap.Index)
	same := term == snap.Term(snap.Index)
	for tenant, theirs := range snap.heads {
		ours := own.heads[tenant]
		failure := s.scanVerdicts(tenant, own, func(c *cursor) error {
			if c.seek(theirs.seq) && c.seq() == theirs.seq {
				ours = head{theirs.seq, c.chain(c.i)}
			}
			return nil
		})
		same, err = same && ours == theirs, errors.Join(err, failure)
	}
	if err != nil {
		return err
	} else if !same {
		return errors.New("its snapshot is of other entries than the log here")
	}
	defer s.Snapshots.adopted.Add(1)
	return s.advance(snap)
}

// inherit gives a peer's snapshot the purging that this store still owes. A put that began before the peer's purge may have ended after it.
func (s *Store) inherit(snap *Snapshot) error {
	own := s.Snapshot()
	if aside, err := s.log.Aside(); err != nil {
		return err
	} else if len(aside) > 0 {
		snap.Purged = min(snap.Purged, own.Purged)
	}
	if s.opts.Archive == nil {
		return nil
	}
	if len(own.Packs) == 0 {
		return s.doubtPurgedElsewhere(snap)
	}
	list, err := snap.Removals()
	removals, listed := pack.NewRemovals(list), map[[32]byte]bool{}
	for i := range snap.Packs {
		listed[snap.Packs[i].Sum] = true
	}
	expired := slices.DeleteFunc(slices.Clone(own.Packs), func(info pack.Info) bool { return listed[info.Sum] || !removals.Expired(info.Spans...) })
	snap.Packs, snap.Archived, snap.Purged = append(expired, snap.Packs...), len(expired)+snap.Archived, min(snap.Purged, own.Purged)
	return err
}

// doubtPurgedElsewhere keeps a peer's snapshot from vouching for this replica's archive, unless the ledger had that one by then.
func (s *Store) doubtPurgedElsewhere(snap *Snapshot) error {
	record, err := snap.ArchiveRecord()
	if record.Address != s.ArchiveAddress() {
		snap.Purged = 0
	}
	return err
}

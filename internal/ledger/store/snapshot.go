package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/wire"
)

// The names that a data folder and a backup have in common.
const (
	SnapshotFile = "snapshot"
	PacksDir     = "packs"
)

// A snapshot's first byte is its cluster version plus snapshotVersionOffset. The rows of one that starts with 1 are inside it.
const snapshotVersionOffset = 1

// A Snapshot stands for the log up to some entry. Replacing its file is the one step in which
// entries leave the log. It is never changed once a store has published it.
type Snapshot struct {
	// Applied is the state after that entry.
	Applied
	// Packs hold every verdict up to it, oldest first.
	Packs []pack.Info
	// Archived is how many of the first packs have been read back from the archive. They need not be on disk.
	Archived int
	// Purged is the revision of the last removal whose data has left those.
	Purged uint64
	// Start is where the rest of the log starts, in this folder.
	Start disklog.Place

	// removalCutMs is when the last cut that a removal called for would have ended its gap, had there been no burst.
	removalCutMs int64

	terms []termRun
	heads map[string]head
	// trees has where each tenant's Merkle tree ends, even once its packs are gone.
	trees treeEnds

	open    []openPart
	catalog []catalogPart
	// from has those parts. If outdated is set, no folder has them yet.
	from     Source
	outdated bool
}

// A termRun is what is remembered of a term's entries: the first index, and the times of the commands.
type termRun struct {
	term, first     uint64
	leastMs, mostMs int64
}

func (snap *Snapshot) run(index uint64) termRun {
	i, found := slices.BinarySearchFunc(snap.terms, index, func(r termRun, index uint64) int { return cmp.Compare(r.first, index) })
	if !found {
		i--
	}
	if i < 0 || index > snap.Index {
		return termRun{}
	}
	return snap.terms[i]
}

// Term returns that of an entry that the snapshot stands for, and 0 for any other.
func (snap *Snapshot) Term(index uint64) uint64 { return snap.run(index).term }

// Last is the position of the last entry that it stands for.
func (snap *Snapshot) Last() entry.Position {
	return entry.Position{Term: snap.Term(snap.Index), Index: snap.Index}
}

// Puts reports whether its catalog has an entry that matches.
func (snap *Snapshot) Puts(match func(entry.KV) bool) (found bool, err error) {
	err = snap.eachEntry(func(e entry.Entry) { found = found || match(entry.KV{Key: e.Key, Value: e.Value}) })
	return found, err
}

// Write replaces the snapshot of a folder.
func (snap *Snapshot) Write(disk vfs.FS, dir string) error {
	if err := snap.CopyRows(disk, dir); err != nil {
		return err
	}
	b := appendPlace(codec.AppendBytes([]byte{byte(max(snap.Version, version.V1) + snapshotVersionOffset)}, snap.encode()), snap.Start)
	b = codec.AppendUvarints(pack.AppendInfos(b, snap.Packs), uint64(snap.Archived), snap.Purged, uint64(snap.removalCutMs))
	b = codec.AppendList(b, snap.terms, func(b []byte, r termRun) []byte {
		return codec.AppendUvarints(b, r.term, r.first, uint64(r.leastMs), uint64(r.mostMs))
	})
	b = codec.AppendList(b, slices.Sorted(maps.Keys(snap.heads)), func(b []byte, tenant string) []byte {
		h := snap.heads[tenant]
		return append(appendNumber(codec.AppendBytes(b, tenant), h.seq), h.chain[:]...)
	})
	b = codec.AppendList(snap.trees.append(b), snap.open, func(b []byte, p openPart) []byte {
		return codec.AppendUvarints(append(b, p.sum[:]...), uint64(p.issuedMs), uint64(p.expiresMs))
	})
	b = codec.AppendList(b, snap.catalog, func(b []byte, p catalogPart) []byte { return codec.AppendBytes(append(b, p.sum[:]...), p.first) })
	return disklog.WriteFile(disk, disk.PathJoin(dir, SnapshotFile), binary.BigEndian.AppendUint32(b, disklog.Checksum(b)))
}

// ReadSnapshot returns the snapshot of a folder. Without one, it returns that of an empty log.
func ReadSnapshot(disk vfs.FS, dir string) (*Snapshot, error) {
	path := disk.PathJoin(dir, SnapshotFile)
	b, err := disklog.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return &Snapshot{Applied: Applied{Version: version.V1}, Start: disklog.Start, heads: map[string]head{}, trees: treeEnds{}, from: SourceAt(disk, dir)}, nil
	} else if err != nil {
		return nil, err
	}
	snap, err := decodeSnapshot(b, SourceAt(disk, dir))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return snap, nil
}

func decodeSnapshot(b []byte, from Source) (*Snapshot, error) {
	end := len(b) - 4
	if end < 1 || binary.BigEndian.Uint32(b[end:]) != disklog.Checksum(b[:end]) {
		return nil, disklog.ErrDamaged
	}
	if err := version.Cluster(b[0] - snapshotVersionOffset).Check(); err != nil {
		return nil, err
	}
	r := codec.NewReader(b[1:end])
	applied, err := decodeApplied(r.Bytes())
	snap := &Snapshot{Applied: applied, Start: readPlace(&r), heads: map[string]head{}, from: from}
	snap.Packs = pack.ReadInfos(&r)
	archived := r.Uvarint()
	r.Require(archived <= uint64(len(snap.Packs)))
	snap.Archived, snap.Purged, snap.removalCutMs = int(archived), r.Uvarint(), int64(r.Uvarint())
	snap.terms = codec.List(&r, func() termRun {
		return termRun{r.Uvarint(), r.Uvarint(), int64(r.Uvarint()), int64(r.Uvarint())}
	})
	codec.List(&r, func() string {
		tenant, h := string(r.Bytes()), head{seq: r.Uint64()}
		r.Fill(h.chain[:])
		snap.heads[tenant] = h
		return tenant
	})
	snap.trees = readTreeEnds(&r)
	if b[0] == 1 {
		return snap, errors.Join(err, snap.readRowsOfVersion1(&r), r.Close())
	}
	snap.open = codec.List(&r, func() (p openPart) {
		r.Fill(p.sum[:])
		p.issuedMs, p.expiresMs = int64(r.Uvarint()), int64(r.Uvarint())
		return p
	})
	snap.catalog = codec.List(&r, func() (p catalogPart) {
		r.Fill(p.sum[:])
		p.first = string(r.Bytes())
		return p
	})
	return snap, errors.Join(err, r.Close())
}

// fill makes an index hold the snapshot's state and nothing else. Until its last step the index is at no entry.
func (snap *Snapshot) fill(index *pebble.DB) error {
	batch := index.NewBatch()
	defer batch.Close()
	if err := batch.DeleteRange([]byte{0}, []byte{0xff}, nil); err != nil {
		return err
	}
	set(batch, []byte{tableLayout}, []byte{indexLayout})
	var state stateSum
	for _, h := range snap.heads {
		state.toggleHead(&h)
	}
	for n, sum := range snap.partSums() {
		slots := map[uint64][]byte{}
		if err := snap.eachRow(sum, func(key, value []byte) {
			if n < len(snap.catalog) {
				if set(batch, key, value); key[0] == tableTxn {
					state.addTxn(key, value)
				}
			} else {
				id := wire.ChallengeID(key[1:])
				slots[slotOf(id)] = appendIDRow(slots[slotOf(id)], id, 0)
			}
		}); err != nil {
			return err
		}
		for slot, rows := range slots { // They count as the snapshot's last entry's, and the part's name keeps them apart.
			set(batch, idsKey(nil, slot, snap.Index, sum.name()), rows)
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		batch.Reset()
	}
	set(batch, []byte{tableSum}, state.encode())
	set(batch, []byte{tableApplied}, snap.encode())
	set(batch, []byte{tableTrimmed}, appendNumber(nil, snap.Index))
	return batch.Commit(pebble.NoSync)
}

// Snapshot returns the store's snapshot. The caller must not change it.
func (s *Store) Snapshot() *Snapshot { return s.Snapshots.latest() }

// loadSnapshot brings an index that is behind the snapshot up to it.
func (s *Store) loadSnapshot(applied Applied) (Applied, error) {
	snap, err := ReadSnapshot(s.opts.FS, s.opts.Dir)
	if err == nil && snap.outdated {
		err = snap.Write(s.opts.FS, s.opts.Dir)
	}
	if err != nil {
		return applied, beyondRepair(err)
	}
	s.Snapshots.publish(snap)
	if trimmed, err := s.trimmed(); err != nil {
		return applied, err
	} else if trimmed > snap.Index {
		return applied, fmt.Errorf("%w: %s is missing or old", ErrBeyondRepair, s.path(SnapshotFile))
	}
	if applied.Index >= snap.Index {
		applied.Version = max(applied.Version, version.V1) // An empty index has none.
		return applied, nil
	}
	return snap.Applied, beyondRepair(snap.fill(s.index.DB))
}

// Package store is a replica's data folder. The truth is a snapshot with its packs, and the log
// after that. The index, in Pebble, is made from those and can be made again.
//
// The index has no write-ahead log of its own. After a crash it is at some
// earlier entry, and the entries since are applied again by the everyday path.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/wire"
)

// UnfinishedFile is in a data folder for as long as a restore is filling it.
const UnfinishedFile = "restore-unfinished"

// Options say where a store is.
type Options struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger
	// SegmentSize is as for disklog.Open. Zero means no more than goes into a pack.
	SegmentSize uint32
	// Window is how many bytes of the log are kept unpacked, or 0 for DefaultWindow.
	Window uint64
	// Archive may be nil.
	Archive pack.Archive
	// Outdated is for a backup that is only read. The ledger has gone on erasing in the archive, so searches need no removal to explain a redaction.
	Outdated bool
	// Context, if set, ends reads that wait for the archive.
	Context context.Context
	// Failed is told of errors in the background. The store must then be opened again.
	Failed func(error)
}

func (o *Options) path(name string) string { return o.FS.PathJoin(o.Dir, name) }

// archiveAddress is empty if there is no archive.
func (o *Options) archiveAddress() string {
	if named, ok := o.Archive.(fmt.Stringer); ok {
		return named.String()
	}
	return ""
}

// A Store is an open data folder. It writes the log, applies committed entries to the index, and answers reads. What is applied is
// always a prefix of the committed log, and the snapshot is never ahead of it.
//
// Write belongs to one goroutine and Apply to one. Pack, Tidy, Fetch and Adopt take turns with the Purger's changes, under its lock.
// Reads are safe at any time before Close. Purging, the archive's fencing and the upkeep of the search index are other types' work.
type Store struct {
	// Reads are those that only Options.Context ends.
	Reads
	// These parts guard their own state.
	Snapshots Snapshots
	Search    SearchIndex
	Origin    Origin
	index     *index
	log       *disklog.Log
	tail      tail
	removals  pack.Removals
	extents   extents
	sweeps    sweeps
	digests   digests
	watch     watch
	recent    recent
	// trees holds a *windowTree for each tenant whose tree has been asked for.
	trees sync.Map

	opts  Options
	packs pack.Folder

	// These belong to the goroutine that writes.
	state consensus.State
	// folderVersion is the cluster version that the state file says the folder needs.
	folderVersion version.Cluster
	gap           *disklog.GapError

	// Only the goroutine that applies changes these.
	applied atomic.Pointer[Applied]
	mark    atomic.Pointer[entry.Mark]
	applier applier

	// lastTrimmed belongs to Tidy, and is nil until that has deleted a snapshot's rows of the index.
	lastTrimmed *Snapshot
}

// Open opens or makes a data folder, and applies what its log shows to be
// committed. The caller must hold the folder's Lock.
func Open(opts Options) (*Store, error) {
	s, err := open(opts)
	if errors.Is(err, errIndexDamaged) {
		s, err = open(opts)
	}
	return s, err
}

// Lock makes the data folder if need be, and keeps other processes out of it.
func Lock(fs vfs.FS, dir string) (io.Closer, error) {
	if err := disklog.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	if _, err := fs.Stat(fs.PathJoin(dir, UnfinishedFile)); err == nil {
		return nil, fmt.Errorf("a restore into %s has not finished: if it was stopped, empty the folder and run it again", dir)
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", dir, err)
	}
	return lock, nil
}

func open(opts Options) (*Store, error) {
	opts.Context = cmp.Or(opts.Context, context.Background())
	s := &Store{opts: opts, folderVersion: version.V1}
	s.index = &index{opts: &s.opts, pace: rate.NewLimiter(indexRate, indexBurst)}
	s.Search = SearchIndex{opts: &s.opts, catalog: s, looks: newLooks()}
	s.Origin = Origin{opts: &s.opts}
	s.Reads = Reads{store: s, ctx: opts.Context}
	s.log = disklog.Open(opts.FS, s.path("log"), cmp.Or(opts.SegmentSize, uint32(opts.packBytes())))
	s.log.PrepareSegments()
	s.packs = pack.Folder{FS: opts.FS, Dir: s.path(PacksDir), Archive: opts.Archive, Removals: &s.removals}
	s.Snapshots = Snapshots{opts: &s.opts, packs: s.packs}
	if err := s.load(); err != nil {
		if pebble.IsCorruptionError(err) {
			err = fmt.Errorf("%w: %w", errIndexDamaged, err)
		}
		if errors.Is(err, errIndexDamaged) {
			level := slog.LevelError
			if errors.Is(err, errIndexOutdated) {
				level = slog.LevelInfo
			}
			s.opts.Log.Log(opts.Context, level, "the index is of no use; making it again from the log", "error", err)
			s.index.damaged.Store(true)
		}
		return nil, errors.Join(err, s.release())
	}
	return s, nil
}

func (s *Store) path(name string) string { return s.opts.path(name) }

// Packs returns the store's folder of packs.
func (s *Store) Packs() pack.Folder { return s.packs }

func (s *Store) load() error {
	if err := errors.Join(disklog.MakeDir(s.opts.FS, s.path("log")), s.loadState()); err != nil {
		return err
	}
	// This also tries the disk before Pebble, which takes some write errors as fatal.
	if err := s.saveState(s.state); err != nil {
		return err
	}
	applied, err := s.index.open()
	if err == nil {
		applied, err = s.loadSnapshot(applied)
	}
	if err != nil {
		return err
	}
	if err = errors.Join(s.loadStaleness(&applied), s.loadRemovals(), s.loadSum(), s.Snapshots.noteAddress()); err != nil {
		return err
	}
	s.applied.Store(&applied)
	s.applier.saver = saver{tenants: map[string]*tenantLog{}, groups: map[uint64]int{}, ids: map[wire.ChallengeID]struct{}{}}
	s.recent.slots = map[uint64]map[uint64]hint{}
	s.tail.first = applied.Index + 1

	if err := s.replayLog(); err != nil {
		return err
	}
	last, _ := s.LastIndex() // it never fails
	return errors.Join(s.requireVersion(s.Applied().Version), s.Origin.load(last))
}

// replayLog applies what the index lacks, up to any damage.
func (s *Store) replayLog() error {
	applied, snap := s.Applied(), s.Snapshot()
	from := snap.Start
	if applied.Index > snap.Index {
		from = applied.at
		switch _, err := s.log.Entry(applied.Index, from); {
		case errors.Is(err, disklog.ErrDamaged):
			return fmt.Errorf("%w: it is at entry %d, which the log lacks", errIndexDamaged, applied.Index)
		case err != nil:
			return err
		}
	}
	dropped, err := s.log.Replay(from, snap.Last(), func(e *raftpb.Entry, commit uint64, at disklog.Place) error {
		if at == applied.at {
			return nil
		}
		if err := s.tail.add([]*raftpb.Entry{e}, []disklog.Place{at}); err != nil {
			return err
		}
		return s.ApplyUpTo(commit)
	})
	if dropped > 0 {
		s.opts.Log.Warn("the log ends in a write that was cut short", "dropped_bytes", dropped)
	}
	if s.gap, _ = errors.AsType[*disklog.GapError](err); s.gap == nil {
		return beyondRepair(err)
	}
	s.opts.Log.Error("the log is damaged; asking the other replicas for a copy", "error", err)
	last, _ := s.LastIndex() // it never fails
	return s.ApplyUpTo(min(s.gap.Commit(), last))
}

// Gap returns the damage at which the log ended when it was opened, or nil. No entry may be
// written until a Write abandons it.
func (s *Store) Gap() *disklog.GapError { return s.gap }

// ApplyUpTo applies the written entries up to a committed index.
func (s *Store) ApplyUpTo(commit uint64) error {
	for next := s.Applied().Index + 1; next <= commit; next++ {
		if _, err := s.Apply(s.tail.get(next).entry); err != nil {
			return err
		}
	}
	return nil
}

// Applied returns the ledger's state. The caller must not change it.
func (s *Store) Applied() *Applied { return s.applied.Load() }

// DiskBytes is roughly the size of the data folder.
func (s *Store) DiskBytes() uint64 {
	snap := s.Snapshot()
	bytes := s.Applied().logBytes - snap.logBytes + s.index.Metrics().DiskSpaceUsage()
	for _, info := range snap.Packs[snap.Archived:] {
		bytes += info.Bytes
	}
	_, kept := s.Snapshots.oldestKept()
	return bytes + kept
}

// Close releases the folder. It need not be called for the data to be safe.
func (s *Store) Close() error {
	s.index.flushBriefly()
	return s.release()
}

func (s *Store) release() error { return errors.Join(s.log.Close(), s.index.close()) }

package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/ledger/store"
)

// fetchTries allows for a ledger that is running, and replaces its base meanwhile.
const fetchTries = 5

// Fetched describes a copy of the archive's backup.
type Fetched struct {
	Entries uint64 `json:"entries"`
	// AsOf is the ledger's time at its end.
	AsOf time.Time `json:"as_of"`
	// Faults describes what could not be used. The copy ends before it.
	Faults []string `json:"faults,omitempty"`
	// Unfinished is the history of a later ledger that took the archive over, and never finished a backup of its own.
	Unfinished entry.History `json:"unfinished,omitzero"`
}

// Fetch decrypts the backup that the replicas keep in their archive. The empty folder dir is then like one that Take has filled.
func Fetch(ctx context.Context, archive pack.Archive, trust shipping.Trust, fs vfs.FS, dir string, progress Progress) (Fetched, error) {
	lock, err := store.Lock(fs, dir)
	if err != nil {
		return Fetched{}, err
	}
	defer lock.Close()
	if empty, err := vacant(fs, dir); err != nil || !empty {
		return Fetched{}, errors.Join(fmt.Errorf("%s is not empty: name another folder", dir), err)
	}
	for tries := 1; ; tries++ {
		f := fetcher{fs: fs, dir: dir, progress: progress}
		if err := f.fetch(ctx, archive, trust); !errors.Is(err, shipping.ErrMoved) || tries == fetchTries {
			return f.Fetched, err
		}
		if err := emptyFolder(fs, dir); err != nil {
			return Fetched{}, err
		}
	}
}

func emptyFolder(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	for _, name := range names {
		if !spare(name) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		}
	}
	return err
}

type fetcher struct {
	Fetched
	fs       vfs.FS
	dir      string
	progress Progress
	log      *disklog.Log
	manifest manifest
	// history is that of the last entry copied.
	history entry.History
}

// fetch writes the manifest last, so that a copy which is cut short is no backup.
func (f *fetcher) fetch(ctx context.Context, archive pack.Archive, trust shipping.Trust) error {
	reader, err := shipping.NewReader(ctx, archive, trust)
	if err != nil {
		return err
	}
	if err := f.copy(ctx, reader); err != nil {
		return err
	}
	// 0.6.0 put a base before its log. A copy that ends before its own ledger began has less than the backup before it.
	for f.history != reader.History() && reader.FallBack() {
		if err := emptyFolder(f.fs, f.dir); err != nil {
			return err
		}
		if err := f.copy(ctx, reader); err != nil {
			return err
		}
	}
	f.Faults = reader.Faults
	f.Unfinished, _ = reader.Unfinished()
	f.manifest.Entries = f.Entries
	f.manifest.Faults = f.Faults
	return f.manifest.write(f.fs, f.dir)
}

// copy fills the empty folder from the reader's base.
func (f *fetcher) copy(ctx context.Context, reader *shipping.Reader) error {
	*f = fetcher{fs: f.fs, dir: f.dir, progress: f.progress, manifest: manifest{Source: FromArchive}}
	f.manifest.require(version.V1)
	snap, err := reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	var last entry.Position
	if snap != nil {
		snap.Start = disklog.Start
		snap.Archived = len(snap.Packs) // The writer waited for that.
		if err := snap.Write(f.fs, f.dir); err != nil {
			return err
		}
		f.manifest.require(snap.Version)
		last = snap.Last()
		f.history = last.History()
		f.Entries, f.AsOf = snap.Index, time.UnixMilli(snap.TimeMs).UTC()
	}
	if err := disklog.MakeDir(f.fs, f.fs.PathJoin(f.dir, logDir)); err != nil {
		return err
	}
	f.log = disklog.Open(f.fs, f.fs.PathJoin(f.dir, logDir), 0)
	defer f.log.Close()
	if _, err := f.log.Replay(disklog.Start, last, func(*raftpb.Entry, uint64, disklog.Place) error { return nil }); err != nil {
		return err
	}
	return reader.Log(ctx, f.add)
}

func (f *fetcher) add(frames []byte, end uint64) error {
	entries, err := readFrames(frames)
	if err != nil {
		return err
	}
	for len(entries) > 0 && entries[0].GetIndex() <= f.Entries {
		entries = entries[1:]
	}
	places, err := f.log.Append(entries, end)
	if err != nil {
		return err
	}
	for i, e := range entries {
		f.Entries, f.manifest.Segment, f.manifest.Offset = e.GetIndex(), places[i].Segment, places[i].Offset
		f.history = entry.HistoryOf(e.GetTerm())
		if command, err := entry.DecodeCommand(e.GetData()); err == nil && e.GetType() == raftpb.EntryNormal {
			f.AsOf = time.UnixMilli(command.TimeMs).UTC()
			f.manifest.require(entry.RaiseIn(e.GetData()).To)
		}
	}
	f.progress(f.Entries, end)
	return f.log.Sync()
}

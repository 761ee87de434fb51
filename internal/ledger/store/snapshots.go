package store

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
)

// Snapshots holds the store's current snapshot, and knows which of its packs wait for the archive. A snapshot is on disk before
// reads use it, and is never changed after that. Reads are safe at any time. Those who replace it take turns, under the lock
// that the Purger is given.
type Snapshots struct {
	opts  *Options
	packs pack.Folder

	current atomic.Pointer[Snapshot]
	// replacing is held to write the snapshot's file, and guards installed.
	replacing sync.Mutex
	installed bool
	// tidied is the snapshot's index at the last Tidy.
	tidied atomic.Uint64
	// fetched is the index of the last peer's snapshot for which packs were copied here.
	fetched atomic.Uint64
	// adopted counts the peers' snapshots that the store has taken while it was open.
	adopted atomic.Uint64
	// waiting has the time since which each pack has been waiting for the archive.
	waiting sync.Map
	// kept has a *keptFile for each pack whose file stays after its upload, by the pack's sum.
	kept sync.Map
}

func (s *Snapshots) latest() *Snapshot { return s.current.Load() }

var errInstalled = errors.New("the store has been given a snapshot, and must be opened again")

// replace stops the store if it fails, since either file may then be on disk. Missing rows are found before the file is touched.
// The store must go on then, so that packing can take them from a peer.
func (s *Snapshots) replace(snap *Snapshot) error {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if s.installed {
		return errInstalled
	}
	if err := snap.Write(s.opts.FS, s.opts.Dir); err != nil {
		if !errors.Is(err, ErrDamagedRows) {
			s.opts.Failed(err)
		}
		return err
	}
	s.publish(snap)
	return nil
}

// publish makes a snapshot the one that reads use.
func (s *Snapshots) publish(snap *Snapshot) {
	for i := snap.Archived; i < len(snap.Packs) && s.opts.Archive != nil; i++ {
		s.waiting.LoadOrStore(snap.Packs[i].Sum, time.Now())
	}
	s.current.Store(snap)
}

// whole returns a copy of the snapshot that the caller may change.
func (s *Snapshots) whole() (*Snapshot, error) {
	snap, err := ReadSnapshot(s.opts.FS, s.opts.Dir)
	if err == nil && snap.Index != s.latest().Index {
		return nil, errors.New("the snapshot on disk has changed")
	}
	return snap, err
}

// Unarchived returns the oldest pack that has yet to be archived, or else one whose file is on disk and not known to be uploaded, or nil.
func (s *Snapshots) Unarchived() (*pack.Info, error) {
	snap := s.latest()
	if snap.Archived < len(snap.Packs) {
		return &snap.Packs[snap.Archived], nil
	}
	names, err := s.packs.Names()
	if err != nil || len(names) == 0 {
		return nil, err
	}
	slices.Sort(names)
	for i := range snap.Packs {
		if _, onDisk := slices.BinarySearch(names, snap.Packs[i].Name()); onDisk && !s.keeps(&snap.Packs[i]) {
			return &snap.Packs[i], nil
		}
	}
	return nil, nil //nolint:nilnil // nothing is due
}

// ArchiveWait returns how long the oldest pack that has yet to be archived has waited, since it was made or the store was opened.
func (s *Snapshots) ArchiveWait() time.Duration {
	snap := s.latest()
	if s.opts.Archive == nil || snap.Archived == len(snap.Packs) {
		return 0
	}
	if since, waiting := s.waiting.Load(snap.Packs[snap.Archived].Sum); waiting {
		return time.Since(since.(time.Time))
	}
	return 0
}

// archived notes that a pack has been uploaded. Its file stays until the archive has had time to sync.
func (s *Snapshots) archived(info *pack.Info) error {
	snap, err := s.whole()
	if err != nil {
		return err
	}
	switch at := slices.IndexFunc(snap.Packs, func(p pack.Info) bool { return p.Sum == info.Sum }); {
	case at < 0 || at > snap.Archived:
		return nil // a peer's snapshot has been taken meanwhile
	case at == snap.Archived:
		snap.Archived++
		if err := s.replace(snap); err != nil {
			return err
		}
	}
	s.waiting.Delete(info.Sum)
	wait := pack.SyncsWithin(s.opts.Archive)
	if wait == 0 {
		return s.deleteFile(info)
	}
	s.kept.LoadOrStore(info.Sum, &keptFile{info: *info, until: time.Now().Add(wait)})
	return nil
}

func (s *Snapshots) forgetArchivePurged() error {
	if s.latest().Purged == 0 {
		return nil
	}
	snap, err := s.whole()
	if err != nil {
		return err
	}
	snap.Purged = 0
	return s.replace(snap)
}

// addressFile names the archive that Snapshot.Purged is true of, after a version (1).
const addressFile = "archive-address"

// noteAddress has every removal purged again from an archive that has been moved, since it may be a copy from before some.
func (s *Snapshots) noteAddress() error {
	if s.opts.archiveAddress() == "" {
		return nil
	}
	address := "\x01" + s.opts.archiveAddress()
	if noted, err := disklog.ReadFile(s.opts.FS, s.opts.path(addressFile)); string(noted) == address || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.forgetArchivePurged(); err != nil {
		return err
	}
	return disklog.WriteFile(s.opts.FS, s.opts.path(addressFile), []byte(address))
}

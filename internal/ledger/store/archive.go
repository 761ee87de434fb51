package store

import (
	"errors"
	"slices"
	"time"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
)

// Unarchived returns the oldest pack that has yet to be archived, or else one whose file is back on disk, or nil.
func (s *Store) Unarchived() (*pack.Info, error) {
	snap := s.Snapshot()
	if snap.Archived < len(snap.Packs) {
		return &snap.Packs[snap.Archived], nil
	}
	names, err := s.packs.Names()
	if err != nil || len(names) == 0 {
		return nil, err
	}
	slices.Sort(names)
	for i := range snap.Packs {
		if _, onDisk := slices.BinarySearch(names, snap.Packs[i].Name()); onDisk {
			return &snap.Packs[i], nil
		}
	}
	return nil, nil //nolint:nilnil // nothing is due
}

// ArchiveWait returns how long the oldest pack that has yet to be archived has waited, since it was made or the store was opened.
func (s *Store) ArchiveWait() time.Duration {
	snap := s.Snapshot()
	if s.opts.Archive == nil || snap.Archived == len(snap.Packs) {
		return 0
	}
	if since, waiting := s.waiting.Load(snap.Packs[snap.Archived].Sum); waiting {
		return time.Since(since.(time.Time))
	}
	return 0
}

// publish makes a snapshot the one that reads use.
func (s *Store) publish(snap *Snapshot) {
	for i := snap.Archived; i < len(snap.Packs) && s.opts.Archive != nil; i++ {
		s.waiting.LoadOrStore(snap.Packs[i].Sum, time.Now())
	}
	s.snapshot.Store(snap)
}

// Packs returns the store's folder of packs.
func (s *Store) Packs() pack.Folder { return s.packs }

// archived deletes the file of a pack that has been uploaded.
func (s *Store) archived(info *pack.Info) error {
	snap, err := s.wholeSnapshot()
	if err != nil {
		return err
	}
	switch at := slices.IndexFunc(snap.Packs, func(p pack.Info) bool { return p.Sum == info.Sum }); {
	case at < 0 || at > snap.Archived:
		return nil // a peer's snapshot has been taken meanwhile
	case at == snap.Archived:
		snap.Archived++
		if err := s.replaceSnapshot(snap); err != nil {
			return err
		}
	}
	s.waiting.Delete(info.Sum)
	return errors.Join(s.opts.FS.RemoveAll(s.packs.Path(info)), disklog.SyncDir(s.opts.FS, s.packs.Dir))
}

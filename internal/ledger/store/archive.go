package store

import (
	"errors"
	"slices"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
)

// Unarchived returns the oldest pack that is on disk or should be, or nil.
func (s *Store) Unarchived() (*pack.Info, error) {
	snap := s.Snapshot()
	names, err := s.packs.Names()
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for i := range snap.Packs {
		if i >= snap.Archived {
			return &snap.Packs[i], nil
		} else if len(names) == 0 {
			continue
		}
		if _, onDisk := slices.BinarySearch(names, snap.Packs[i].Name()); onDisk {
			return &snap.Packs[i], nil
		}
	}
	return nil, nil //nolint:nilnil // nothing is due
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
	return errors.Join(s.opts.FS.RemoveAll(s.packs.Path(info)), disklog.SyncDir(s.opts.FS, s.packs.Dir))
}

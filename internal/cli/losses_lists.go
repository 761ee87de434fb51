package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/store"
)

// readLists joins every list that a recovery can find, or returns nil, and names those that are damaged. The result names
// as heard only the nodes whose own files were read, since a copy in the backup or the archive may be older.
func (f *lossFlags) readLists(ctx context.Context, dir, self, folder string) (all *store.Note, damaged []string, err error) {
	all, damaged, err = f.readFiles(self, folder)
	if err != nil {
		return nil, nil, err
	}
	copied, err := backup.ListsIn(vfs.Default, dir)
	if err != nil {
		return nil, nil, fmt.Errorf("%w. Bring the backup up to date, or move that file away", err)
	}
	if all, err = joinLists(all, copied); err != nil {
		return nil, nil, err
	}
	archived, err := f.readArchive(ctx, dir, folder, all)
	if err == nil {
		all, err = joinLists(all, archived)
	}
	return all, damaged, err
}

// joinLists adds another list to all. Either may be nil.
func joinLists(all, other *store.Note) (*store.Note, error) {
	if other == nil {
		return all, nil
	}
	if all == nil {
		all = &store.Note{Founding: other.Founding}
	}
	return all, all.Join(other)
}

func (f *lossFlags) readFiles(self, folder string) (all *store.Note, damaged []string, err error) {
	paths, own := f.lists, filepath.Join(folder, store.NoteFile)
	_, missing := vfs.Default.Stat(own)
	hasOwn := folder != "" && !errors.Is(missing, fs.ErrNotExist)
	if hasOwn {
		paths = append(paths, own)
	}
	if len(paths) == 0 {
		return nil, nil, nil
	}
	if all, err = store.ReadNote(vfs.Default, paths...); err != nil {
		return nil, nil, fmt.Errorf("%w. If no good copy of that list exists, move it away and add --accept-loss", err)
	}
	if hasOwn && self != "" { // A list of version 1 names no replica.
		all.Replicas = append(all.Replicas, self)
	}
	damaged, err = all.AddAside(vfs.Default, paths...)
	return all, damaged, err
}

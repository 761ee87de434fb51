package backup

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/store"
)

// Hold keeps Take out of a backup until release is called, since it deletes what a new snapshot stands for.
// It leaves a backup that has no lock, or that this process may only read.
func Hold(fs vfs.FS, dir string) (release func(), _ error) {
	path := fs.PathJoin(dir, "lock")
	_, err := fs.Stat(path)
	if err == nil {
		lock, failure := fs.Lock(path)
		if err = failure; err == nil {
			return func() { _ = lock.Close() }, nil
		}
	}
	if _, unopened := errors.AsType[*iofs.PathError](err); unopened {
		return func() {}, nil
	}
	return nil, fmt.Errorf("another command is using %s: let it finish, or use a copy: %w", dir, err)
}

// readUnheld calls read, and again if it failed while Take replaced the snapshot. It holds up no run.
func readUnheld(fs vfs.FS, dir string, read func() error) error {
	for {
		before, _ := store.ReadSnapshot(fs, dir)
		err := read()
		if err == nil || before == nil {
			return err
		}
		if later, _ := store.ReadSnapshot(fs, dir); later == nil || later.Index == before.Index && later.Start == before.Start {
			return err
		}
	}
}

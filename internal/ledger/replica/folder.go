package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/store"
)

// A folderLock keeps other processes out of the data folder.
type folderLock struct {
	disk vfs.FS
	dir  string
	held io.Closer
}

// renew locks whatever folder now has the name, since the one that was locked may have been deleted or moved.
func (l *folderLock) renew() error {
	if err := l.Close(); err != nil {
		return err
	}
	var err error
	l.held, err = store.Lock(l.disk, l.dir)
	return err
}

// Close gives the lock up.
func (l *folderLock) Close() error {
	held := l.held
	if l.held = nil; held == nil {
		return nil
	}
	return held.Close()
}

// watchFolder ends the engine of a quiet replica whose log is gone. A write would find that out by itself.
func (e *engine) watchFolder() error {
	for sleep.For(e.ctx, reopenPause) == nil {
		if _, err := e.cfg.FS.Stat(e.cfg.FS.PathJoin(e.cfg.Dir, "log")); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", disklog.ErrGone, err)
		}
	}
	return context.Cause(e.ctx)
}

// checkOwner refuses the data folder of another ledger than the one that the credentials folder has notes of. Its members
// and history would go into those notes, and the replica would pass them on even once it had its own folder back.
// A folder that this process has filled is its own: an emptied replica may join a ledger that was founded again.
func (e *engine) checkOwner() error {
	var noted uint64
	if list, err := store.ReadNote(e.cfg.CredentialsFS, e.tombstonesPath()); err == nil { // Upkeep reports one that cannot be read.
		noted = list.Founding
	}
	if e.opened || noted == 0 || e.store.Applied().Index <= 1 {
		return nil
	}
	founding, err := e.store.Term(1)
	if err == nil && founding != noted {
		err = fmt.Errorf("the data folder is of another ledger than %s: give this replica its own folder, or an empty one", e.tombstonesPath())
	}
	return err
}

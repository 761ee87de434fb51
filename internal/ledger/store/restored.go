package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
)

// restoredFile is in a restored data folder until its first start. It has a version (1), and the fingerprint of the
// certificate that the restore was given.
const restoredFile = "restored-for"

// ErrUnusedRestore keeps a restore that was never started from replacing, as a later history, the ledger that has served since.
var ErrUnusedRestore = errors.New("it was restored for other credentials and never started, and would replace any ledger that runs: " +
	"start this replica on an empty folder, or if none runs, restore again with these credentials")

// NoteRestored ties a data folder's first start to a certificate.
func NoteRestored(disk vfs.FS, dir, fingerprint string) error {
	return disklog.WriteFile(disk, disk.PathJoin(dir, restoredFile), []byte("\x01"+fingerprint))
}

// UseRestored refuses a folder that is tied to another certificate, and otherwise unties it. The caller must hold its Lock.
func UseRestored(disk vfs.FS, dir, fingerprint string) error {
	path := disk.PathJoin(dir, restoredFile)
	switch noted, err := disklog.ReadFile(disk, path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case string(noted) != "\x01"+fingerprint:
		return fmt.Errorf("%s: %w", dir, ErrUnusedRestore)
	}
	return errors.Join(disk.Remove(path), disklog.SyncDir(disk, dir))
}

package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/store"
)

const scratchPrefix = "regioncheck-backup-"

// inScratch gives use an empty folder for a copy of a backup. No erasure reaches that, so it is deleted even if
// the command loses its reader or its terminal. One that a killed command has left is deleted by the next.
func inScratch(ctx context.Context, use func(ctx context.Context, dir string) error) error {
	brokenPipe := make(chan os.Signal, 1)
	signal.Notify(brokenPipe, syscall.SIGPIPE) // A write then fails, and does not end the process.
	defer signal.Stop(brokenPipe)
	deleteOldScratch()
	dir, err := os.MkdirTemp("", scratchPrefix)
	if err != nil {
		return err
	}
	lock, err := store.Lock(vfs.Default, dir)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	defer lock.Close()
	if err = os.WriteFile(filepath.Join(dir, store.UnfinishedFile), nil, 0o600); err == nil {
		err = use(ctx, dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

// deleteOldScratch leaves a folder that is locked. It cannot lock another user's.
func deleteOldScratch() {
	entries, _ := os.ReadDir(os.TempDir())
	for _, e := range entries {
		if matches, _ := filepath.Match(scratchPrefix+"[0-9]*", e.Name()); !matches || !e.IsDir() {
			continue
		}
		dir := filepath.Join(os.TempDir(), e.Name())
		if _, err := os.Lstat(filepath.Join(dir, store.UnfinishedFile)); err != nil {
			continue // It is not such a copy.
		}
		if info, err := os.Lstat(filepath.Join(dir, "lock")); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if lock, err := vfs.Default.Lock(filepath.Join(dir, "lock")); err == nil {
			_, _ = lock.Close(), os.RemoveAll(dir) // The next command tries again.
		}
	}
}

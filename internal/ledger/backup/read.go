package backup

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/pack"
)

var errRead = errors.New("the backup was only read")

// Read gives use a backup's content, which it lays out in the empty folder work. No ledger can start there.
func Read(ctx context.Context, fs vfs.FS, dir, work string, archive pack.Archive, progress Progress, use func(*Content) error) (err error) {
	to := Target{FS: fs, Dir: fs.PathJoin(work, "content"), Archive: archive, onlyRead: true, Use: func(content *Content, _ *Target) error {
		err = use(content)
		return errRead
	}}
	if failure := readUnheld(fs, dir, func() error {
		stopped := fs.RemoveAll(to.Dir)
		if stopped == nil {
			_, stopped = Restore(ctx, fs, dir, to, progress)
		}
		if errors.Is(stopped, errRead) {
			return nil
		}
		return stopped
	}); failure != nil {
		return failure
	}
	return err
}

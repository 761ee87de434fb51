//go:build unix

package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestACopyOfAFolderThatHasNotRunSinceDoesNotTakeTheArchiveOver(t *testing.T) {
	t.Parallel()
	archive, original, copied := new(packtest.Archive), t.TempDir(), t.TempDir()
	f := &fixture{t: t}
	// run starts an epoch in a folder, and tries to hold the archive.
	run := func(dir string, epoch byte, first func()) error {
		var err error
		f.Store, err = Open(Options{FS: vfs.Default, Dir: dir, Log: slog.New(slog.DiscardHandler), Failed: func(error) {}, Archive: archive})
		require.NoError(t, err)
		defer f.Close()
		f.startEpoch(epoch)
		first()
		purger := f.NewPurger(new(sync.Mutex), in(0))
		if err = purger.Fence.Hold(t.Context(), 0); err != nil {
			require.ErrorIs(t, purger.claim(t.Context()), ErrBehind)
			return err
		}
		return purger.claim(t.Context())
	}
	require.NoError(t, run(original, 1, func() {}))
	require.NoError(t, run(original, 2, func() {}), "a restart is no copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.ErrorIs(t, run(copied, 3, func() {}), ErrCopied)
	require.ErrorIs(t, run(copied, 4, func() {}), ErrCopied)
	// An emptied replica has no place, and nor has a folder of 0.4.0.
	require.NoError(t, os.Remove(filepath.Join(copied, placeFile)))
	require.ErrorIs(t, run(copied, 7, func() {}), ErrCopied)
	require.Error(t, run(t.TempDir(), 8, func() { require.False(t, f.Origin.Original(), "it would vouch for the clone") }))
	require.NoError(t, run(copied, 5, func() {
		_, err := pack.Claim{Turn: 2}.Make(t.Context(), archive)
		require.NoError(t, err)
	}))
	require.NoError(t, run(copied, 6, func() {}), "it has become the original")
}

func TestAFolderOfAReleaseThatWroteNoHolderDoesNotTakeTheArchiveOver(t *testing.T) {
	t.Parallel()
	archive := new(packtest.Archive)
	_, err := pack.Claim{Turn: 1}.Make(t.Context(), archive)
	require.NoError(t, err)
	f := &fixture{t: t}
	f.Store, err = Open(Options{FS: vfs.Default, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Failed: func(error) {}, Archive: archive})
	require.NoError(t, err)
	defer f.Close()
	f.startEpoch(1)
	purger := f.NewPurger(new(sync.Mutex), in(0))
	require.ErrorIs(t, purger.Fence.Hold(t.Context(), 0), ErrUnplaced)
	require.ErrorIs(t, purger.claim(t.Context()), ErrUnplaced)
	require.False(t, f.Origin.Original(), "it would vouch for its peers")
}

package store

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

// watched tells a test of each open and put before it is made.
type watched struct {
	*packtest.Archive
	before func(method, name string)
}

func (w *watched) Open(ctx context.Context, name string) (io.ReaderAt, int64, error) {
	w.before("open", name)
	return w.Archive.Open(ctx, name)
}

func (w *watched) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	w.before("put", name)
	return w.Archive.Put(ctx, name, content, size)
}

func newWatched() *watched { return &watched{new(packtest.Archive), func(_, _ string) {}} }

func archiveAll(t *testing.T, purger *Purger) {
	t.Helper()
	for info := new(pack.Info); info != nil; {
		var err error
		info, err = purger.Archive(t.Context())
		require.NoError(t, err)
	}
}

func TestPacksAreArchivedWhileAPurgeWaitsAndLaterRemovalsDoNotRestartIt(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 160, 60, 120, 121), newWatched()
	s := mustOpenSmall(t, vfs.NewMem(), archive)
	defer s.Close()
	p.feed(t, s, 60)
	require.NoError(t, shrink(t.Context(), s))
	p.feed(t, s, 90)
	s.pack(t)
	require.NoError(t, s.Tidy(t.Context()))

	slow, reached, resume := s.Snapshot().Packs[0].Name(), make(chan struct{}), make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	archive.before = func(_, name string) {
		if name == slow {
			reach()
			<-resume
		}
	}
	purger, ended := s.NewPurger(new(sync.Mutex), in(founding)), make(chan error)
	go func() { ended <- purger.Purge(t.Context()) }()
	<-reached
	p.feed(t, s, len(p.entries))
	require.NoError(t, purger.locked(func() error {
		s.pack(t)
		return s.Tidy(t.Context())
	}))
	require.Positive(t, s.Snapshots.ArchiveWait())
	archiveAll(t, purger)
	require.Zero(t, s.Snapshots.ArchiveWait())
	require.Equal(t, 3, purger.Pending())

	close(resume)
	require.NoError(t, <-ended)
	require.Equal(t, 2, purger.Pending(), "the pass vouches only for the removal that it began with")
	require.NoError(t, purger.Purge(t.Context()))
	require.Zero(t, purger.Pending())
	p.requireShown(t, s)
	p.requirePurged(t, s, archive.Archive)
}

func TestAWriterThatPausesBeforeItsPutUndoesNoPurge(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100), newWatched()
	paused, peer := mustOpenSmall(t, vfs.NewMem(), archive), mustOpenSmall(t, vfs.NewMem(), archive.Archive)
	defer paused.Close()
	defer peer.Close()
	p.feed(t, paused, 100)
	p.feed(t, peer, len(p.entries))
	archive.before = func(method, name string) {
		if method == "put" && strings.HasSuffix(name, ".pack") {
			require.NoError(t, shrink(t.Context(), peer))
		}
	}
	require.Error(t, shrink(t.Context(), paused))
	require.Zero(t, p.leftIn(t, archive.Archive))
}

func TestAFileIsCopiedPastFourGiB(t *testing.T) {
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, SnapshotFile))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("end"), 5<<30) // The rest is a hole.
	require.NoError(t, err)
	chunk, err := SourceAt(vfs.Default, dir)(SnapshotFile, 5<<30)
	require.NoError(t, err)
	require.Len(t, chunk, 3)
}

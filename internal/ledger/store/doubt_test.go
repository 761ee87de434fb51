package store

import (
	"context"
	"io"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

// repeating has to repeat the first put of each pack, and keeps what that sent.
type repeating struct {
	*packtest.Archive
	late map[string]any
}

func (r repeating) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if err := r.Archive.Put(ctx, name, content, size); err != nil || !strings.HasSuffix(name, ".pack") || r.late[name] != nil {
		return err
	}
	r.late[name], _ = r.Objects.Load(name)
	return pack.ErrRepeated
}

func TestAPutThatLandsAfterAPurgeIsPurgedAgain(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), repeating{new(packtest.Archive), map[string]any{}}
	s := mustOpenSmall(t, vfs.NewMem(), archive)
	defer s.Close()
	purger := s.NewPurger(new(sync.Mutex), in(founding))
	for _, upTo := range []int{100, len(p.entries)} {
		p.feed(t, s, upTo)
		s.pack(t)
		require.NoError(t, s.Tidy(t.Context()))
		require.NoError(t, purger.Purge(t.Context()))
		for info := new(pack.Info); info != nil; {
			var err error
			info, err = purger.Archive(t.Context())
			require.NoError(t, err)
		}
	}
	for name, object := range archive.late {
		archive.Objects.Store(name, object)
	}
	require.Positive(t, p.leftIn(t, archive.Archive))
	require.NoError(t, purger.RecheckDoubts(t.Context()))
	require.Zero(t, p.leftIn(t, archive.Archive))
}

// delaying gives no answer to a put of a pack while it is on, and does not store it yet.
type delaying struct {
	*packtest.Archive
	on *bool
}

func (d delaying) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if *d.on && path.Ext(name) == ".pack" {
		return context.DeadlineExceeded
	}
	return d.Archive.Put(ctx, name, content, size)
}

func TestAPurgeShutsOutAFirstPutThatIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), delaying{new(packtest.Archive), new(true)}
	s := mustOpenSmall(t, vfs.NewMem(), archive)
	defer s.Close()
	purger := s.NewPurger(new(sync.Mutex), in(founding))
	p.feed(t, s, 100)
	s.pack(t)
	for _, info := range s.Snapshot().Packs {
		require.Error(t, purger.newJob().upload(t.Context(), &info))
	}
	*archive.on = false
	p.feed(t, s, len(p.entries))
	s.pack(t)
	require.NoError(t, s.Tidy(t.Context()))
	require.NoError(t, purger.Purge(t.Context()))
	require.NotEmpty(t, archive.Names(), "a put on the condition that there is no object could still land")
	require.Zero(t, p.leftIn(t, archive.Archive))
}

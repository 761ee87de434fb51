package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/ledger/pack"
)

// errOvertaken ends a job whose writes could bring back the data of a later removal.
var errOvertaken = fmt.Errorf("%w with a later removal", ErrBehind)

// fence returns nil if the job may change the archive now.
func (j job) fence(ctx context.Context) error {
	err := j.looks.share(ctx, j.claim)
	if _, latest := j.follow(); latest != j.rev {
		return errOvertaken
	}
	return err
}

// looks lets writers that run at once share a look at the claim.
type looks struct {
	turn  *semaphore.Weighted
	begun atomic.Uint64
	// good is the number of the last look that succeeded. It belongs to whoever has the turn.
	good uint64
}

// share returns nil once a look that began after the call has succeeded.
func (l *looks) share(ctx context.Context, look func(context.Context) error) error {
	before := l.begun.Load()
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	if l.good > before {
		return nil
	}
	number := l.begun.Add(1)
	err := look(ctx)
	if err == nil {
		l.good = number
	}
	return err
}

// fenced is an archive that asks leave for each change.
type fenced struct {
	pack.Archive
	fence func(context.Context) error
}

// Put asks when the content is first read, and so after the archive has fixed the version that it replaces. Any purge that
// the fence does not see comes later than that, and changes the version. So a writer that pauses anywhere undoes none.
func (f fenced) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	var refusal atomic.Pointer[error]
	leave := sync.OnceValue(func() error {
		err := f.fence(ctx)
		refusal.Store(&err)
		return err
	})
	err := f.Archive.Put(ctx, name, guardedContent{content, leave}, size)
	if asked := refusal.Load(); asked != nil {
		return cmp.Or(*asked, err)
	}
	return err
}

// guardedContent must not be empty, or nothing would ask.
type guardedContent struct {
	content io.ReaderAt
	leave   func() error
}

func (g guardedContent) ReadAt(b []byte, offset int64) (int, error) {
	if err := g.leave(); err != nil {
		return 0, err
	}
	return g.content.ReadAt(b, offset)
}

func (f fenced) Delete(ctx context.Context, name string) error {
	if err := f.fence(ctx); err != nil {
		return err
	}
	return f.Archive.Delete(ctx, name)
}

func (f fenced) Earlier(ctx context.Context, name string) ([]pack.Version, error) {
	versions, err := f.Archive.Earlier(ctx, name)
	if len(versions) > 0 && err == nil {
		err = f.fence(ctx)
	}
	return versions, err
}

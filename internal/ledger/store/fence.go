package store

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	} else if j.onlyAdds && errors.Is(err, ErrRestarted) {
		return nil
	}
	return err
}

// claim returns nil if the purger may change the archive.
func (p *Purger) claim(ctx context.Context) error {
	_, rev := p.follow()
	return p.Fence.raise(ctx, rev)
}

// claimed is the archive for changes that can bring no removed data back, and so need only the claim.
func (p *Purger) claimed() pack.Archive {
	return fenced{p.opts.Archive, func(ctx context.Context) error {
		return p.claimLooks.share(ctx, func(ctx context.Context) error {
			_, err := p.Fence.CheckClaim(ctx)
			return err
		})
	}}
}

func newLooks() looks { return looks{turn: semaphore.NewWeighted(1)} }

// looks lets callers that run at once share a look at the archive.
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

// Put asks after the archive has fixed the version that it replaces. Any purge that the fence does not see
// comes later than that, and changes the version. So a writer that pauses anywhere undoes none.
func (f fenced) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	return pack.PutIf(ctx, f.Archive, name, content, size, f.fence)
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

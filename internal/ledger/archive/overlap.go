package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/pack"
)

// Some stores judge a put's condition as the request begins, and not again when its body has come. There a slow upload replaces
// whatever has been put meanwhile, and so undoes a later purge of that pack, slice or shard. Its sender cannot mend that, since
// it may have crashed or given the request up. So no such object is put in a store that takes both of two puts which overlap.

const (
	// overlapPrefix starts the name of the object that this is tried on, which is then deleted.
	overlapPrefix = probeName + "-"
	// judgedWithin is how long the store has for the first put's headers, before the second is sent.
	judgedWithin = 300 * time.Millisecond
	// lockedFor is how long the second may wait. A store that locks the object keeps it waiting until the first has ended.
	lockedFor = 3 * time.Second
	// overlapTimeout bounds one try, whose puts are not hedged. A store that has failed is tried again after refusedFor.
	overlapTimeout, refusedFor = 15 * time.Second, time.Minute
)

var errJudgesEarly = errors.New("the store judges a put's condition only as that begins, as SeaweedFS did before 4.17, " +
	"so a slow upload could bring erased data back: upgrade it, or move the archive to another store")

// requireOneOfTwo sets b.replaces once the store has taken only one of two puts that overlap and have the same If-Match.
func (b *bucket) requireOneOfTwo(ctx context.Context) error {
	if err := b.probingOverlap.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.probingOverlap.Release(1)
	if b.replaces.Load() {
		return nil
	} else if time.Since(b.overlappedAt) < refusedFor {
		return errJudgesEarly
	}
	name := overlapPrefix + rand.Text()
	defer func() { // One that is left does no harm.
		_ = b.Delete(ctx, name)
		_ = pack.DeleteEarlier(ctx, b, name)
	}()
	slow, quick := b.putOverlapping(ctx, name)
	switch {
	case slow == nil && quick == nil:
		b.overlappedAt = time.Now()
		return errJudgesEarly
	case slow == nil && unmet(quick), quick == nil && unmet(slow):
		b.replaces.Store(true)
		return nil
	}
	return fmt.Errorf("try two conditional puts at once: %w", errors.Join(slow, quick))
}

// putOverlapping makes an object, and replaces it twice on the same condition. The slow put's body waits for the quick one's answer.
func (b *bucket) putOverlapping(ctx context.Context, name string) (slow, quick error) {
	// Without a condition, a try at this that landed late would bring the first tag back, and a sound store would take both.
	if _, err := b.put(ctx, name, strings.NewReader(probeContent), int64(len(probeContent)), ifAbsent()); err != nil && !unmet(err) {
		return err, nil
	}
	first, err := b.current(name).stat(ctx)
	if err != nil {
		return err, nil
	}
	ctx, cancel := context.WithTimeout(ctx, overlapTimeout)
	defer cancel()
	replace := func(content string, hold func() error) error {
		tries, err := b.put(context.WithValue(ctx, holdKey{}, hold), name, strings.NewReader(content), int64(len(content)), ifMatch(first.ETag))
		if tries > 1 { // It may have been refused for its own first try.
			return cmp.Or(unreachable(err), pack.ErrRepeated)
		}
		return err
	}
	quickEnded := make(chan struct{})
	putQuickly := sync.OnceFunc(func() {
		go func() {
			defer close(quickEnded)
			_ = sleep.For(ctx, judgedWithin) // The put meets any error again.
			quick = replace("quick", func() error { return nil })
		}()
	})
	slow = replace("slow", func() error {
		putQuickly()
		select {
		case <-quickEnded:
		case <-time.After(judgedWithin + lockedFor):
		}
		return ctx.Err()
	})
	putQuickly()
	<-quickEnded
	return slow, quick
}

// holdKey is for a context's func() error, which must return before a request's body is sent.
type holdKey struct{}

// withBodyHeld relies on the transport to send the headers before it reads such a body.
func withBodyHeld(request *http.Request, hold func() error) *http.Request {
	held := request.Clone(request.Context())
	held.GetBody = nil
	held.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(pause(hold), request.Body), request.Body}
	return held
}

// A pause is an empty reader that takes its time.
type pause func() error

func (p pause) Read([]byte) (int, error) { return 0, cmp.Or(p(), io.EOF) }

package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
)

// MarksFile is where a coordinator keeps its marks, in its credentials folder.
// The note is a version (1), its own marks, and the latest of another's that the ledger has yet to show.
const (
	MarksFile    = "ledger-marks"
	marksVersion = 1
)

// hungAfter is how long a write of that file may take before its disk counts as failed. It is well within SaveLife.
const hungAfter = 2 * time.Second

const cannotKeep = "cannot keep the ledger's marks in the credentials folder"

var errHung = errors.New("its disk hangs")

// keptMarks is that file. Its fields after turn belong to whoever has that.
type keptMarks struct {
	writingSince atomic.Pointer[time.Time]
	complain     rate.Sometimes

	turn    *semaphore.Weighted
	file    *notefile.File // nil once closed
	latest  entry.Mark     // of the client's own that it holds
	failing bool
	log     *slog.Logger
}

// KeepMarks takes up the marks in a file, and keeps the client's there until stop is called. Call it before any request.
// A save is then answered only once its mark is on disk, so that a restore can keep its verdict.
func (c *Client) KeepMarks(disk vfs.FS, path string, log *slog.Logger) (stop func(), err error) {
	file, err := notefile.Open(disk, path, marksVersion, log, func(r *codec.Reader) {
		for _, mark := range entry.ReadMarks(r) {
			c.memory.note(mark, nil)
		}
		for _, mark := range entry.ReadMarks(r) {
			c.memory.require(mark)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("keep the ledger's marks: %w", err)
	}
	k := &keptMarks{turn: semaphore.NewWeighted(1), file: file, log: log, complain: rate.Sometimes{Interval: time.Minute}}
	c.kept.Store(k)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { // Reads and other nodes bring marks too.
		for sleep.For(ctx, tellEvery) == nil {
			_ = c.keep(ctx, nil) // it fails only if the context ends
		}
	}()
	return func() {
		cancel()
		_ = k.inTurn(context.Background(), func() { // it fails only if the context ends
			_ = k.file.Close() // all is synced
			k.file = nil
		})
	}, nil
}

// keep returns once the file has the mark, or if that is nil, all that the client now knows. Callers share a sync.
// A disk that fails or hangs stops no verdict, since the replicas have it.
func (c *Client) keep(ctx context.Context, mark *entry.Mark) error {
	k := c.kept.Load()
	if k == nil {
		return nil
	}
	return k.inTurn(ctx, func() {
		if k.file != nil && (mark == nil || mark.Compare(k.latest) > 0) {
			k.write(c.memory.all())
		}
	})
}

// inTurn waits for its turn, and then until use has returned. It gives up either wait if the disk hangs.
func (k *keptMarks) inTurn(ctx context.Context, use func()) error {
	if since := k.writingSince.Load(); since != nil && time.Since(*since) >= hungAfter {
		return nil
	}
	waiting, done := context.WithTimeoutCause(ctx, hungAfter, errHung)
	defer done()
	if k.turn.Acquire(waiting, 1) == nil {
		go func() {
			defer k.turn.Release(1)
			defer done()
			use()
		}()
	}
	if <-waiting.Done(); errors.Is(context.Cause(waiting), errHung) {
		k.complain.Do(func() { k.log.Error(cannotKeep, "error", errHung) })
	}
	return ctx.Err()
}

func (k *keptMarks) write(own, others []entry.Mark) {
	k.writingSince.Store(new(time.Now()))
	defer k.writingSince.Store(nil)
	if len(own) > 0 {
		k.latest = own[len(own)-1]
	}
	if others = slices.DeleteFunc(others, func(other entry.Mark) bool { return other.Compare(k.latest) <= 0 }); len(others) > 0 {
		others = []entry.Mark{slices.MaxFunc(others, entry.Mark.Compare)}
	}
	err := k.file.Write(entry.AppendMarks(entry.AppendMarks(nil, own), others))
	if err != nil && !k.failing {
		k.log.Error(cannotKeep, "error", err)
	}
	k.failing = err != nil
}

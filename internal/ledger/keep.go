package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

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

// keptMarks is that file. Its fields belong to whoever has the turn.
type keptMarks struct {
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
	k := &keptMarks{turn: semaphore.NewWeighted(1), file: file, log: log}
	c.kept.Store(k)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { // Reads and other nodes bring marks too.
		for sleep.For(ctx, tellEvery) == nil {
			_ = c.keep(ctx, nil) // it fails only if the context ends
		}
	}()
	return func() {
		cancel()
		_ = k.turn.Acquire(context.Background(), 1) // it fails only if the context ends
		defer k.turn.Release(1)
		_ = k.file.Close() // all is synced
		k.file = nil
	}, nil
}

// keep returns once the file has the mark, or if that is nil, all that the client now knows. Callers share a sync.
// A disk that fails stops no verdict, since the replicas have it.
func (c *Client) keep(ctx context.Context, mark *entry.Mark) error {
	k := c.kept.Load()
	if k == nil {
		return nil
	}
	if err := k.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.turn.Release(1)
	if k.file == nil || mark != nil && mark.Compare(k.latest) <= 0 {
		return nil
	}
	own, others := c.memory.all()
	if len(own) > 0 {
		k.latest = own[len(own)-1]
	}
	if others = slices.DeleteFunc(others, func(other entry.Mark) bool { return other.Compare(k.latest) <= 0 }); len(others) > 0 {
		others = []entry.Mark{slices.MaxFunc(others, entry.Mark.Compare)}
	}
	err := k.file.Write(entry.AppendMarks(entry.AppendMarks(nil, own), others))
	if err != nil && !k.failing {
		k.log.Error("cannot keep the ledger's marks in the credentials folder", "error", err)
	}
	k.failing = err != nil
	return nil
}

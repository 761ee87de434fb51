package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/notefile"
	"regioncheck/internal/protocol/beat"
)

const (
	// verifierMarksVersion is that of a verifier's ledger.MarksFile, whose note is what beat.Notes.AppendMarks and ledger.AppendOwner write.
	verifierMarksVersion = 1
	// unsavedCheckIns is how many check-ins may pass with no good write of that file. They are counted, and not timed, so
	// that a machine which was paused reports nothing.
	unsavedCheckIns = 3
	cannotKeepMarks = "cannot keep the ledger's marks in the credentials folder"
)

func (n *node) marksPath() string { return filepath.Join(n.Credentials, ledger.MarksFile) }

// keptMarks are a verifier's notes, and the way to their writer.
type keptMarks struct {
	notes *beat.Notes
	// syncs takes requests for a write at once, each with room for its outcome.
	syncs chan chan error
}

// sync is beat.Config's SyncNotes.
func (k keptMarks) sync(ctx context.Context) error {
	outcome := make(chan error, 1)
	select {
	case k.syncs <- outcome:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepMarks gives a verifier the coordinators' marks that it had, and keeps them on disk until stop is called.
// A disk that fails stops no measuring, but the verifier reports it when it checks in.
func (n *node) keepMarks(ctx context.Context) (kept keptMarks, stop func()) {
	notes := new(beat.Notes)
	file := &notefile.Mending{Disk: vfs.Default, Path: n.marksPath(), Version: verifierMarksVersion, Log: n.Log}
	_ = file.Open(func(r *codec.Reader) { // The first write tries again, and says why not.
		notes.ReadMarks(r)
		if err := ledger.ReadOwner(r, n.id); err != nil {
			n.Log.Error("going on without the saved marks", "file", file.Path, "error", err)
			notes = new(beat.Notes)
		}
	})
	writes := new(markWrites)
	n.keeper.unsaved = writes.checkIn
	kept = keptMarks{notes, make(chan chan error)}
	return kept, background(ctx, func(ctx context.Context) {
		defer file.Close()
		complain := rate.Sometimes{Interval: time.Minute}
		for ended := false; !ended; {
			var outcome chan error
			select {
			case outcome = <-kept.syncs:
			case <-time.After(notes.Interval()):
			case <-ctx.Done():
				ended = true
			}
			err := file.Write(ledger.AppendOwner(notes.AppendMarks(nil), n.id))
			writes.note(err)
			if outcome != nil {
				outcome <- err
			}
			if err != nil {
				complain.Do(func() { n.Log.Error(cannotKeepMarks, "error", err) })
			}
		}
	})
}

// markWrites follows how those writes fare.
type markWrites struct {
	mu       sync.Mutex
	last     error
	checkIns int // since the last good write
}

func (w *markWrites) note(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last = err
	if err == nil {
		w.checkIns = 0
	}
}

// checkIn counts one, and returns the failure to report in it, if any.
func (w *markWrites) checkIn() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkIns++
	if w.checkIns <= unsavedCheckIns {
		return nil
	}
	return fmt.Errorf("%s: %w", cannotKeepMarks, cmp.Or(w.last, errors.New("its disk hangs")))
}

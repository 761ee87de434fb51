package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/notefile"
	"regioncheck/internal/protocol/beat"
)

// verifierMarksVersion is that of a verifier's ledger.MarksFile, whose note is what beat.Notes.AppendMarks writes.
const verifierMarksVersion = 1

func (n *node) marksPath() string { return filepath.Join(n.Credentials, ledger.MarksFile) }

// keepMarks gives a verifier the coordinators' marks that it had, and keeps them on disk until stop is called.
// A disk that fails stops no measuring.
func (n *node) keepMarks(ctx context.Context, notes *beat.Notes) (stop func()) {
	const complaint = "cannot keep the ledger's marks in the credentials folder"
	file, err := notefile.Open(vfs.Default, n.marksPath(), verifierMarksVersion, n.Log, notes.ReadMarks)
	if err != nil {
		n.Log.Error(complaint, "error", err)
		return func() {}
	}
	return background(ctx, func(ctx context.Context) {
		defer file.Close()
		complain := rate.Sometimes{Interval: time.Minute}
		for ended := false; !ended; {
			ended = sleep.For(ctx, beat.CallEvery) != nil
			if err := file.Write(notes.AppendMarks(nil)); err != nil {
				complain.Do(func() { n.Log.Error(complaint, "error", err) })
			}
		}
	})
}

package replica

import (
	"fmt"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
)

// CommitsFile is where a leader notes how far it has committed verdicts, in its credentials folder.
// The note is a version (1), its term and the index.
const (
	CommitsFile    = "ledger-commits"
	commitsVersion = 1
)

var notingCommits = version.Since(version.V3, "dropping a cut-off leader's verdicts after a rollback of the other replicas")

// commits is that file. It has its own writer, so that a commit does not wait behind the log's next write.
type commits struct {
	file *notefile.File
	due  queue[entry.Position]
	// found is the note that the last run left.
	found entry.Position
}

func (c *commits) read(r *codec.Reader) {
	c.found = entry.Position{Term: r.Uvarint(), Index: r.Uvarint()}
}

// last returns the last run's note, or none if damage may have taken a later one.
func (c *commits) last() entry.Position {
	if c.file.MayBeOld() {
		return entry.Position{}
	}
	return c.found
}

func (e *engine) commitsLoop() error {
	for due := e.commits.due.takeAll(e.ctx); due != nil; due = e.commits.due.takeAll(e.ctx) {
		at := due[len(due)-1]
		if err := e.commits.file.Write(codec.AppendUvarints(nil, at.Term, at.Index)); err != nil {
			return fmt.Errorf("%w: %w", errCredentials, err)
		}
		e.post(func() { e.node.CommitNoted(at) })
	}
	return nil
}

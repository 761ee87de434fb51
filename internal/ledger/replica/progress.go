package replica

import (
	"errors"
	"fmt"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
)

// ProgressFile is where a replica notes how far its log goes, in its credentials folder.
// The note is a version (1) and a consensus.Progress.
const (
	ProgressFile    = "ledger-progress"
	progressVersion = 1
)

// progress is that file. The writer owns it.
type progress struct {
	file  *notefile.File
	noted consensus.Progress
	// unplaced is a copy that the log could not take at the start. It stays in the note until the log gains an entry, since
	// a repair, or an operator who brings the right data folder back, may yet need it.
	unplaced []byte
	// logged says that the last write with a copy was synced to the log too.
	logged bool
	// cramped says that the file could not grow to hold copies.
	cramped bool
	key     copyKey
}

// openNotes reads what the replica has noted in its credentials folder.
func (e *engine) openNotes() (err error) {
	open := func(name string, version byte, read func(*codec.Reader)) (*notefile.File, error) {
		return notefile.Open(e.cfg.CredentialsFS, e.cfg.CredentialsFS.PathJoin(e.cfg.Credentials, name), version, e.cfg.Log, read)
	}
	if e.view, err = e.loadView(); err != nil {
		return err
	}
	if e.progress.file, err = open(ProgressFile, progressVersion, func(r *codec.Reader) { e.progress.noted = consensus.ReadProgress(r) }); err != nil {
		return fmt.Errorf("%w: %w", errCredentials, err)
	}
	if e.rollback.lacks.file, err = open(LacksFile, lacksVersion, e.rollback.lacks.read); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errCredentials, err), e.progress.file.Close())
	}
	e.commits.due = newQueue[entry.Position]()
	if e.commits.file, err = open(CommitFile, commitVersion, e.commits.read); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errCredentials, err), e.progress.file.Close(), e.rollback.lacks.file.Close())
	}
	return nil
}

func (e *engine) closeNotes() error {
	return errors.Join(e.progress.file.Close(), e.rollback.lacks.file.Close(), e.commits.file.Close())
}

func (p *progress) note(next consensus.Progress) error { return p.noteWith(next, p.unplaced) }

// noteWith is note with a copy, which may be nil.
func (p *progress) noteWith(next consensus.Progress, copied []byte) (err error) {
	if copied == nil {
		err = p.file.Write(next.Append(nil))
	} else {
		err = p.file.WriteWith(next.Append(nil), copied)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errCredentials, err)
	}
	p.noted = next
	return nil
}

func (p *progress) dropCopies() error {
	p.unplaced = nil
	if err := p.file.DropAttachments(); err != nil {
		return fmt.Errorf("%w: %w", errCredentials, err)
	}
	return nil
}

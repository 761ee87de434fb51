package replica

import (
	"errors"
	"fmt"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/consensus"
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
}

func (r *Replica) openProgress() (p progress, err error) {
	path := r.cfg.CredentialsFS.PathJoin(r.cfg.Credentials, ProgressFile)
	if p.file, err = notefile.Open(r.cfg.CredentialsFS, path); err != nil {
		return p, fmt.Errorf("%w: %w", errCredentials, err)
	}
	if p.file.Damaged {
		r.cfg.Log.Error("the note of how far the log goes is damaged; making it again from the log", "file", path)
	}
	if note := p.file.Note(); len(note) > 0 {
		fields := codec.NewReader(note[1:])
		if p.noted = consensus.ReadProgress(&fields); note[0] != progressVersion || fields.Close() != nil {
			return p, errors.Join(errors.New(path+" needs a newer version of this program"), p.file.Close())
		}
	}
	return p, nil
}

func (p *progress) note(next consensus.Progress) error {
	if err := p.file.Write(next.Append([]byte{progressVersion})); err != nil {
		return fmt.Errorf("%w: %w", errCredentials, err)
	}
	p.noted = next
	return nil
}

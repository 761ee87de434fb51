package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// ViewFile is where a replica notes the ledger's history and members, in its credentials folder.
// It holds a version (1), the view, and a checksum (4).
const (
	ViewFile    = "ledger-view"
	viewVersion = 1
)

var errCredentials = errors.New("the credentials folder must be readable and writable, since the replica notes the ledger's members and progress there")

func (r *Replica) viewPath() string { return r.cfg.CredentialsFS.PathJoin(r.cfg.Credentials, ViewFile) }

func (r *Replica) saveView(view entry.View) error {
	b := view.Append([]byte{viewVersion})
	return disklog.WriteFile(r.cfg.CredentialsFS, r.viewPath(), binary.BigEndian.AppendUint32(b, disklog.Checksum(b)))
}

func (r *Replica) loadView() (entry.View, error) {
	b, err := disklog.ReadFile(r.cfg.CredentialsFS, r.viewPath())
	if errors.Is(err, fs.ErrNotExist) {
		return entry.View{}, nil
	} else if err != nil {
		return entry.View{}, fmt.Errorf("%w: %w", errCredentials, err)
	}
	end := len(b) - 4
	if end < 1 || binary.BigEndian.Uint32(b[end:]) != disklog.Checksum(b[:end]) {
		r.cfg.Log.Error("the note of the ledger's members is damaged; making it again from the log", "file", r.viewPath())
		return entry.View{}, nil
	}
	fields := codec.NewReader(b[1:end])
	if view := entry.ReadView(&fields); b[0] == viewVersion && fields.Close() == nil {
		return view, nil
	}
	return entry.View{}, errors.New(r.viewPath() + " needs a newer version of this program")
}

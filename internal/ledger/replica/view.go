package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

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

var errDamagedView = errors.New("the note of the ledger's members is damaged")

func (r *Replica) loadView() (entry.View, error) {
	view, err := readView(r.cfg.CredentialsFS, r.viewPath())
	if errors.Is(err, errDamagedView) {
		r.cfg.Log.Error(err.Error()+"; making it again from the log", "file", r.viewPath())
		return entry.View{}, nil
	}
	return view, err
}

// LastHistory returns the latest history that a replica's credentials folder remembers, or 0.
func LastHistory(disk vfs.FS, credentials string) (entry.History, error) {
	view, err := readView(disk, disk.PathJoin(credentials, ViewFile))
	if errors.Is(err, errDamagedView) {
		return 0, nil // The replica forgets it too.
	}
	return view.History, err
}

func readView(disk vfs.FS, path string) (entry.View, error) {
	b, err := disklog.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return entry.View{}, nil
	} else if err != nil {
		return entry.View{}, fmt.Errorf("%w: %w", errCredentials, err)
	}
	end := len(b) - 4
	if end < 1 || binary.BigEndian.Uint32(b[end:]) != disklog.Checksum(b[:end]) {
		return entry.View{}, errDamagedView
	}
	fields := codec.NewReader(b[1:end])
	if view := entry.ReadView(&fields); b[0] == viewVersion && fields.Close() == nil {
		return view, nil
	}
	return entry.View{}, errors.New(path + " needs a newer version of this program")
}

package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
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

// LastHistory returns the latest history that a replica's credentials folder remembers, or 0. That may be one
// which it has only seen in the mark of a coordinator that refused it, or the time of that mark.
func LastHistory(disk vfs.FS, credentials string) (entry.History, error) {
	view, err := readView(disk, disk.PathJoin(credentials, ViewFile))
	if err != nil && !errors.Is(err, errDamagedView) { // The replica forgets a damaged one too.
		return 0, err
	}
	var lacked entry.Mark
	var noted consensus.Progress
	err = errors.Join(
		readNote(disk, disk.PathJoin(credentials, LacksFile), lacksVersion, func(r *codec.Reader) { lacked = entry.ReadMark(r) }),
		readNote(disk, disk.PathJoin(credentials, ProgressFile), progressVersion, func(r *codec.Reader) { noted = consensus.ReadProgress(r) }))
	return max(view.History, lacked.LastHistory(), noted.History()), err
}

// LastCommit returns the last entry that a stopped replica's credentials folder shows to be committed.
func LastCommit(disk vfs.FS, credentials string) (entry.Position, error) {
	var commits commitNote
	var noted consensus.Progress
	err := errors.Join(
		readNote(disk, disk.PathJoin(credentials, CommitFile), commitVersion, commits.read),
		readNote(disk, disk.PathJoin(credentials, ProgressFile), progressVersion, func(r *codec.Reader) { noted = consensus.ReadProgress(r) }))
	if commits.atStart.Behind(noted.Applied()) {
		return noted.Applied(), err
	}
	return commits.atStart, err
}

// readNote reads a stopped replica's note, if it has one. It makes no file, which could get the wrong owner.
func readNote(disk vfs.FS, path string, version byte, read func(*codec.Reader)) error { //nolint:unparam // Each file has its own version.
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := notefile.Open(disk, path, version, slog.Default(), read)
	if err != nil {
		return err
	}
	return file.Close()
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

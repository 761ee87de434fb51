package store

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
)

// If a ledger has not run since its folders were copied, the archive cannot tell the copy from a restart. But a copied file has
// another inode. So a replica whose folder is a copy never takes the archive over from an earlier epoch, unless a peer's is not.
// A folder that has never belonged to the holder, such as an empty one, counts as a copy.

// placeFile holds a version (1) and its own inode's number, as of when the folder last belonged to the archive's holder.
const placeFile = "archive-place"

// ErrCopied means that the leader's data folder has been copied or moved, or filled from one that was, and may be a clone's.
var ErrCopied = errors.New("this data folder was copied from another, so this may be a clone: " + TakeOver)

// ErrUnplaced means that neither the data folder nor the archive shows whether the folder is a copy.
var ErrUnplaced = errors.New("the archive was last written by a release before 0.5.0, so nothing shows that this is no clone: " + TakeOver)

// notePlace reports whether the folder is an original. With adopt it first makes it one.
func (s *Store) notePlace(adopt bool) (original bool, err error) {
	file, err := s.opts.FS.OpenReadWrite(s.path(placeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	stat, err := file.Stat()
	if err != nil {
		return false, err
	}
	place := binary.BigEndian.AppendUint64([]byte{1}, inode(stat))
	if adopt {
		_, err = file.WriteAt(place, 0)
		return true, errors.Join(err, file.Sync(), disklog.SyncDir(s.opts.FS, s.opts.Dir))
	}
	noted := make([]byte, len(place))
	if _, err = file.ReadAt(noted, 0); errors.Is(err, io.EOF) {
		err = nil
	}
	return string(noted) == string(place), err
}

// loadPlace needs the log to have been read.
func (s *Store) loadPlace() error {
	if s.opts.Archive == nil {
		return nil
	}
	original, err := s.notePlace(false)
	if last, _ := s.LastIndex(); !original { // it never fails
		s.copiedBefore.Store(last + 1)
	}
	return err
}

// Original reports whether the store has an archive, and its folder is no copy.
func (s *Store) Original() bool { return s.opts.Archive != nil && s.copiedBefore.Load() == 0 }

// AdoptPlace is for a folder that is shown to be no clone's: a peer's folder is an original, the archive is unused or has been
// taken over, or its holder has an entry of this log from after the copy.
func (s *Store) AdoptPlace() error {
	if s.copiedBefore.Load() == 0 {
		return nil
	}
	_, err := s.notePlace(true)
	if err == nil {
		s.copiedBefore.Store(0)
	}
	return err
}

package store

import (
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
)

// An Origin says whether the data folder is a copy.
//
// If a ledger has not run since its folders were copied, the archive cannot tell the copy from a restart. But a copied file has
// another inode. So a replica whose folder is a copy never takes the archive over from an earlier epoch, unless a peer's is not.
// A folder that has never belonged to the holder, such as an empty one, counts as a copy.
type Origin struct {
	opts *Options
	// copiedBefore is the first entry that the log lacked when it was opened, unless the folder is an original, and then 0.
	// Once the store is open it only ever becomes 0, from any goroutine, and after placeFile is synced.
	copiedBefore atomic.Uint64
}

// placeFile holds a version (1) and its own inode's number, as of when the folder last belonged to the archive's holder.
const placeFile = "archive-place"

// ErrCopied means that the leader's data folder has been copied or moved, or filled from one that was, and may be a clone's.
var ErrCopied = errors.New("this data folder was copied from another, so this may be a clone: " + TakeOver)

// ErrUnplaced means that neither the data folder nor the archive shows whether the folder is a copy.
var ErrUnplaced = errors.New("the archive was last written by a release before 0.5.0, so nothing shows that this is no clone: " + TakeOver)

// note reports whether the folder is an original. With adopt it first makes it one.
func (o *Origin) note(adopt bool) (original bool, err error) {
	file, err := o.opts.FS.OpenReadWrite(o.opts.path(placeFile), vfs.WriteCategoryUnspecified)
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
		return true, errors.Join(err, file.Sync(), disklog.SyncDir(o.opts.FS, o.opts.Dir))
	}
	noted := make([]byte, len(place))
	if _, err = file.ReadAt(noted, 0); errors.Is(err, io.EOF) {
		err = nil
	}
	return string(noted) == string(place), err
}

// load is given the index of the last entry in the log.
func (o *Origin) load(last uint64) error {
	if o.opts.Archive == nil {
		return nil
	}
	original, err := o.note(false)
	if !original {
		o.copiedBefore.Store(last + 1)
	}
	return err
}

// Original reports whether the store has an archive, and its folder is no copy.
func (o *Origin) Original() bool { return o.opts.Archive != nil && o.copiedBefore.Load() == 0 }

// Adopt is for a folder that is shown to be no clone's: a peer's folder is an original, the archive is unused or has been
// taken over, or its holder has an entry of this log from after the copy.
func (o *Origin) Adopt() error {
	if o.copiedBefore.Load() == 0 {
		return nil
	}
	_, err := o.note(true)
	if err == nil {
		o.copiedBefore.Store(0)
	}
	return err
}

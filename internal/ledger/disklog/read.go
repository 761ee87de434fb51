package disklog

import (
	"io"
	"io/fs"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// maxReaders bounds the segments that are kept open for reading.
const maxReaders = 128

// readers caches open segments. A read holds the lock, so that no file closes under it.
type readers struct {
	sync.RWMutex
	files map[uint32]vfs.File
}

func (r *readers) closeAll() {
	r.Lock()
	defer r.Unlock()
	for _, file := range r.files {
		_ = file.Close() // opened for reading
	}
	clear(r.files)
}

func (l *Log) reading(segment uint32, read func(vfs.File) error) error {
	r := &l.readers
	for {
		r.RLock()
		if file := r.files[segment]; file != nil {
			defer r.RUnlock()
			return read(file)
		}
		full := len(r.files) >= maxReaders
		r.RUnlock()
		if full {
			r.closeAll()
		}
		if err := l.openReader(segment); err != nil {
			return cutShort(err, fs.ErrNotExist)
		}
	}
}

func (l *Log) openReader(segment uint32) error {
	r := &l.readers
	r.Lock()
	defer r.Unlock()
	if r.files[segment] != nil {
		return nil
	}
	file, err := l.fs.Open(l.path(segment))
	if err != nil {
		return err
	}
	if r.files == nil {
		r.files = map[uint32]vfs.File{}
	}
	r.files[segment] = file
	return nil
}

// ReadAt fills b from the log. The caller checks what it gets.
func (l *Log) ReadAt(b []byte, at Place) error {
	return l.reading(at.Segment, func(file vfs.File) error {
		_, err := file.ReadAt(b, int64(at.Offset))
		return cutShort(err, io.EOF)
	})
}

// Entry reads the frame at a place, which must hold the entry of that index.
func (l *Log) Entry(index uint64, at Place) (e *raftpb.Entry, err error) {
	err = l.reading(at.Segment, func(file vfs.File) error {
		e, _, err = ReadFrame(io.NewSectionReader(file, int64(at.Offset), math.MaxUint32))
		return cutShort(err, io.EOF)
	})
	if err == nil && e.GetIndex() != index {
		return nil, ErrDamaged
	}
	return e, err
}

// Repair writes a good copy of a committed entry over its damaged frame.
func (l *Log) Repair(e *raftpb.Entry, at Place) error {
	return l.overwrite(AppendFrame(nil, e, e.GetIndex()), at)
}

func (l *Log) overwrite(frames []byte, at Place) error {
	return overwrite(l.fs, l.path(at.Segment), frames, int64(at.Offset))
}

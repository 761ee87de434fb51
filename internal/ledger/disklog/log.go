// Package disklog keeps Raft entries in append-only segment files. They are
// the only copy of each verdict's body until that is packed.
//
// Nothing is overwritten: an entry replaces, by coming later, those at and
// after its index. Each opening starts a new segment, whose header says where
// the good part of the one before ends, so a torn write is never read again.
package disklog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A segment starts with magic, the good length of the one before (4), and a checksum (4).
const (
	magic         = "rclog\x00\x00\x01" // the last byte is the format's version
	segmentHeader = len(magic) + 8
)

// unsynced is written over the first frame of a write that failed to sync.
const unsynced = "not synced"

// A Place is where some bytes are in the log.
type Place struct{ Segment, Offset uint32 }

// Data returns the place of the byte at the given offset in the data of the frame at p.
func (p Place) Data(offset int) Place {
	return Place{p.Segment, p.Offset + frameHeader + uint32(offset)}
}

// Start is the place of the first frame.
var Start = Place{Segment: 1, Offset: uint32(segmentHeader)}

// A Log is a folder of segments. Reads are safe at any time; Replay, Append
// and Close belong to one goroutine.
type Log struct {
	fs          vfs.FS
	dir         string
	segmentSize uint32
	readers     readers

	end    Place
	file   vfs.File // the segment being written, or nil before the first Append
	buffer []byte
}

// Open returns the log in dir. It must be replayed before it is appended to.
// A segment ends soon after segmentSize, or 256 MiB if that is zero.
func Open(fs vfs.FS, dir string, segmentSize uint32) *Log {
	return &Log{fs: fs, dir: dir, segmentSize: cmp.Or(segmentSize, 256<<20)}
}

func (l *Log) path(segment uint32) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%010d.log", segment))
}

// Append writes entries and returns their places. They are durable after Sync.
// After an error the log must be opened again.
func (l *Log) Append(entries []*raftpb.Entry, commit uint64) ([]Place, error) {
	if l.file == nil || l.end.Offset >= l.segmentSize {
		if err := l.nextSegment(); err != nil {
			return nil, err
		}
	}
	places := make([]Place, len(entries))
	for i, e := range entries {
		places[i], l.end = l.end, l.end.Data(len(e.GetData()))
		l.buffer = AppendFrame(l.buffer, e, commit)
	}
	return places, nil
}

// Sync makes all that was appended durable.
func (l *Log) Sync() error {
	if len(l.buffer) == 0 {
		return nil
	}
	start := int64(l.end.Offset) - int64(len(l.buffer))
	_, err := l.file.WriteAt(l.buffer, start)
	l.buffer = l.buffer[:0]
	if err != nil {
		return err
	}
	if err = l.file.SyncData(); err != nil {
		// Linux now takes these pages for clean, so Replay would read them and its
		// own sync would not write them. A spoilt header makes it stop short of them.
		_, _ = l.file.WriteAt([]byte(unsynced), start) // the first error is the one to tell
	}
	return err
}

func (l *Log) nextSegment() error {
	if err := errors.Join(l.Sync(), l.closeFile()); err != nil {
		return err
	}
	h := binary.BigEndian.AppendUint32([]byte(magic), l.end.Offset)
	h = binary.BigEndian.AppendUint32(h, Checksum(h))
	next := Place{l.end.Segment + 1, Start.Offset}
	err := WriteFile(l.fs, l.path(next.Segment), h)
	if err == nil {
		l.file, err = l.fs.OpenReadWrite(l.path(next.Segment), vfs.WriteCategoryUnspecified)
	}
	l.end = next
	return err
}

func (l *Log) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Close releases the files. It syncs nothing.
func (l *Log) Close() error {
	l.readers.closeAll()
	return l.closeFile()
}

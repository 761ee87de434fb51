// Package disklog keeps Raft entries in append-only segment files. They are
// the only copy of each verdict's body until that is packed.
//
// No entry is overwritten: an entry replaces, by coming later, those at and
// after its index. Each opening starts a new segment, whose header says where
// the good part of the one before ends, so a torn write is never read again.
//
// A segment may be filled with zeros before it is used, so its size does not say where the log ends.
// Later writes, and a seal after the last one, show how much of it had been synced.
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
	magic         = "rclog\x00\x00\x02" // the last byte is the format's version
	segmentHeader = len(magic) + 8
	// magicV1 starts a segment of releases up to 0.3.0, which has no zeros, no seal and no frame with afterSync.
	magicV1 = "rclog\x00\x00\x01"
)

// MostSegmentSize is the size after which any segment ends.
const MostSegmentSize = 64 << 20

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
	// zeros is where the zeros of that segment end, and spare prepares the next one.
	zeros uint32
	spare *spare
}

// Open returns the log in dir. It must be replayed before it is appended to. A segment ends soon after it reaches
// segmentSize bytes. Zero, or any size over MostSegmentSize, means MostSegmentSize.
func Open(fs vfs.FS, dir string, segmentSize uint32) *Log {
	return &Log{fs: fs, dir: dir, segmentSize: min(cmp.Or(segmentSize, MostSegmentSize), MostSegmentSize)}
}

func (l *Log) path(segment uint32) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%010d.log", segment))
}

// Append writes entries and returns their places. They are durable after Sync.
// After an error the log must be opened again.
func (l *Log) Append(entries []*raftpb.Entry, commit uint64) ([]Place, error) {
	end := l.end
	for _, e := range entries {
		end = end.Data(len(e.GetData()))
	}
	if l.file == nil || l.end.Offset >= l.segmentSize || end.Offset+2*sector > l.zeros && l.spare.ready() {
		if err := l.nextSegment(); err != nil {
			return nil, err
		}
	}
	places := make([]Place, len(entries))
	for i, e := range entries {
		var flags byte
		if len(l.buffer) == 0 {
			flags = afterSync
		}
		places[i], l.end = l.end, l.end.Data(len(e.GetData()))
		l.buffer = appendFrame(l.buffer, e, commit, flags)
	}
	return places, nil
}

// Sync makes all that was appended durable.
func (l *Log) Sync() error {
	size := len(l.buffer)
	if size == 0 {
		return nil
	}
	// The write fills its last sector, so that it leaves no part of the seal before it.
	start, sealAt := int64(l.end.Offset)-int64(size), sealOffset(l.end.Offset)
	l.buffer = append(l.buffer, make([]byte, sealAt-l.end.Offset)...)
	_, err := l.file.WriteAt(l.buffer, start)
	if l.buffer = l.buffer[:0]; err != nil {
		return err
	}
	if err = l.file.SyncData(); err != nil {
		// Linux now takes these pages for clean, so Replay would read them and its
		// own sync would not write them. A spoilt header makes it stop short of them.
		_, _ = l.file.WriteAt([]byte(unsynced), start) // the first error is the one to tell
		return err
	}
	if l.spare != nil {
		l.spare.wrote(size)
	}
	seal := appendSeal(l.buffer, l.end)
	if _, err = l.file.WriteAt(seal, int64(sealAt)); err != nil {
		return err
	}
	return l.checkPresent(seal, sealAt)
}

func (l *Log) nextSegment() (err error) {
	if err := errors.Join(l.Sync(), l.closeFile()); err != nil {
		return err
	}
	h := binary.BigEndian.AppendUint32([]byte(magic), l.end.Offset)
	h = binary.BigEndian.AppendUint32(h, Checksum(h))
	l.end, l.zeros = Place{l.end.Segment + 1, Start.Offset}, 0
	path := l.path(l.end.Segment)
	if l.spare.ready() {
		l.zeros, err = l.spare.become(path, h)
	} else {
		err = WriteFile(l.fs, path, h)
	}
	if err == nil {
		l.file, err = l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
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
	l.spare.stop()
	return l.closeFile()
}

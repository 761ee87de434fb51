// Package notefile keeps one small note that changes often, at the cost of one sync for each change.
//
// The file has two slots, which are overwritten in turn. So a write that is cut short leaves the note before it,
// and a full disk refuses none. A slot holds a checksum (4), a count of writes (8), a length (4), and the note, which begins with its version (1).
package notefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
)

const (
	slotSize   = 8 << 10
	headerSize = 16
)

// A File is not safe for concurrent use.
type File struct {
	file    vfs.File
	version byte
	slot    // the latest
	size    int
	// doubtful says that Open found a slot that it could not read.
	doubtful bool
	// used is how much of each area may be other than zeros, and padded is scratch space.
	used   [2]int
	padded []byte
}

// A slot is what one write left.
type slot struct {
	writes     uint64
	note       []byte // with its version
	attachment []byte
}

// readSlot returns the zero slot for one that is damaged.
func readSlot(b []byte) slot {
	size := binary.BigEndian.Uint32(b[12:])
	if size > slotSize-headerSize || binary.BigEndian.Uint32(b) != disklog.Checksum(b[4:headerSize+size]) {
		return slot{}
	}
	return slot{writes: binary.BigEndian.Uint64(b[4:]), note: b[headerSize:][:size]}
}

// latestSlot returns the last write that was not cut short. The one before it was finished, whatever has become of its attachment.
func latestSlot(slots, content []byte) slot {
	last, before := readSlot(slots), readSlot(slots[slotSize:])
	if before.writes > last.writes {
		last, before = before, last
	}
	if last.detach(content) {
		return last
	}
	before.detach(content)
	return before
}

// hasBadSlot reports whether a slot that has been written cannot be read. It is given the latest count of writes that can.
func hasBadSlot(slots []byte, writes uint64) bool {
	for b := range slices.Chunk(slots, slotSize) {
		if readSlot(b).writes == 0 && (writes > 1 || slices.Max(b) > 0) {
			return true
		}
	}
	return false
}

// Open makes the file if need be, and has read take its note, if it has one that is not empty.
// Damage is logged, and leaves the file with no note.
func Open(disk vfs.FS, path string, version byte, log *slog.Logger, read func(*codec.Reader)) (*File, error) {
	content, err := disklog.ReadFile(disk, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	f, whole := &File{version: version}, make([]byte, 2*slotSize)
	copy(whole, content)
	f.slot = latestSlot(whole, content)
	f.doubtful = hasBadSlot(whole, f.writes)
	f.findAreas(content)
	if f.writes == 0 && slices.Max(whole) > 0 {
		log.Error("a note is damaged; going on without it", "file", path)
	}
	if len(f.note) > 1 {
		fields := codec.NewReader(f.note[1:])
		if read(&fields); f.note[0] != version || fields.Close() != nil {
			return nil, errors.New(path + " needs a newer version of this program")
		}
	}
	if len(content) < len(whole) {
		if err := disklog.WriteFile(disk, path, whole); err != nil {
			return nil, err
		}
	}
	if f.file, err = disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	// A killed process leaves a note that can be read but is not yet durable.
	if err := f.file.SyncData(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Write makes a note durable, unless it is the latest already.
func (f *File) Write(note []byte) error {
	if len(f.note) > 0 && f.note[0] == f.version && bytes.Equal(note, f.note[1:]) {
		return nil
	}
	return f.rewrite(note)
}

// slotAt returns the offset of the slot that takes the nth write.
func slotAt(n uint64) int64 { return int64((n + 1) % 2 * slotSize) }

func (f *File) rewrite(note []byte) error { return f.write(note, nil) }

func (f *File) write(note, attachment []byte) error {
	note = append([]byte{f.version}, note...)
	if len(note) > slotSize-headerSize-labelSize {
		return fmt.Errorf("a note of %d bytes does not fit its file", len(note))
	}
	labelled, err := f.attach(note, attachment)
	if err != nil {
		return err
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 4, headerSize+len(labelled)), f.writes+1)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(labelled))), labelled...)
	binary.BigEndian.PutUint32(b, disklog.Checksum(b[4:]))
	if _, err := f.file.WriteAt(b, slotAt(f.writes+1)); err != nil {
		return err
	}
	if err := f.file.SyncData(); err != nil {
		return err
	}
	f.slot = slot{f.writes + 1, note, attachment}
	f.used[f.writes%2] = len(attachment)
	return nil
}

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }

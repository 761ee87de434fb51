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
	writes  uint64
	version byte
	note    []byte // with its version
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
	for slot := range slices.Chunk(whole, slotSize) {
		writes, size := binary.BigEndian.Uint64(slot[4:]), binary.BigEndian.Uint32(slot[12:])
		if writes > f.writes && size <= slotSize-headerSize && binary.BigEndian.Uint32(slot) == disklog.Checksum(slot[4:headerSize+size]) {
			f.writes, f.note = writes, slot[headerSize:][:size]
		}
	}
	if f.writes == 0 && slices.Max(whole) > 0 {
		log.Error("a note is damaged; going on without it", "file", path)
	}
	if len(f.note) > 1 {
		fields := codec.NewReader(f.note[1:])
		if read(&fields); f.note[0] != version || fields.Close() != nil {
			return nil, errors.New(path + " needs a newer version of this program")
		}
	}
	if len(content) != len(whole) {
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

func (f *File) rewrite(note []byte) error {
	note = append([]byte{f.version}, note...)
	if len(note) > slotSize-headerSize {
		return fmt.Errorf("a note of %d bytes does not fit its file", len(note))
	}
	slot := binary.BigEndian.AppendUint64(make([]byte, 4, headerSize+len(note)), f.writes+1)
	slot = append(binary.BigEndian.AppendUint32(slot, uint32(len(note))), note...)
	binary.BigEndian.PutUint32(slot, disklog.Checksum(slot[4:]))
	if _, err := f.file.WriteAt(slot, slotAt(f.writes+1)); err != nil {
		return err
	}
	if err := f.file.SyncData(); err != nil {
		return err
	}
	f.writes, f.note = f.writes+1, note
	return nil
}

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }

package notefile

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/codec"
)

// A Mending is a File for a node that goes on running while its disk fails. An open file takes writes even when no
// start would find it, so each note is read back by the file's name. After any failure the file is opened, or made, again.
// It is not safe for concurrent use.
type Mending struct {
	Disk    vfs.FS
	Path    string
	Version byte
	Log     *slog.Logger

	file *File // nil until it is opened, and after a failure
}

// Open is the function Open. If it fails, each Write tries again.
func (m *Mending) Open(read func(*codec.Reader)) (err error) {
	m.file, err = Open(m.Disk, m.Path, m.Version, m.Log, read)
	return err
}

// MayBeOld reports whether the note that Open took may be older than the last that was durable.
// A damaged slot looks just like a write that was cut short.
func (m *Mending) MayBeOld() bool { return m.file != nil && m.file.doubtful }

// Write makes a note durable, unless it is the latest already.
func (m *Mending) Write(note []byte) error { return m.write((*File).Write, note) }

// Rewrite is Write, but syncs an unchanged note too, and so tests the disk.
func (m *Mending) Rewrite(note []byte) error { return m.write((*File).rewrite, note) }

func (m *Mending) write(write func(*File, []byte) error, note []byte) error {
	if m.file != nil && m.checkPresent() != nil {
		_ = m.Close() // Its note is written again.
	}
	if m.file == nil {
		if err := m.Open(func(r *codec.Reader) { r.Rest() }); err != nil {
			return err
		}
		write = (*File).rewrite // After a failed sync, what can be read may not be on the disk.
	}
	if err := write(m.file, note); err != nil {
		return errors.Join(err, m.Close())
	}
	return nil
}

// checkPresent reads the latest note by the file's name.
func (m *Mending) checkPresent() error {
	named, err := m.Disk.Open(m.Path)
	if err != nil {
		return err
	}
	defer named.Close()
	found := make([]byte, len(m.file.note))
	if _, err := named.ReadAt(found, slotAt(m.file.writes)+headerSize); err != nil {
		return err
	}
	if !bytes.Equal(found, m.file.note) {
		return fmt.Errorf("%s has been replaced", m.Path)
	}
	return nil
}

// Close releases the file.
func (m *Mending) Close() error {
	file := m.file
	if file == nil {
		return nil
	}
	m.file = nil
	return file.Close()
}

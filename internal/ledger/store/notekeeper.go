package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/entry"
)

// A NoteKeeper only ever adds to a replica's NoteFile, since the data folder may be behind it. It is for one goroutine at a time.
type NoteKeeper struct {
	FS            vfs.FS
	Path, Replica string

	// The file as it was left. known is nil if it must be read again.
	known    knownKeys
	founding uint64
	size     int64
	// These count the ledger's own removals and lasting changes that are known to be in it.
	keptRemovals, keptLasting int
}

// Add durably adds what the file lacks, and makes the file if there is none.
func (k *NoteKeeper) Add(note *Note) error {
	if err := k.load(note.Founding); err != nil {
		return err
	}
	if note.Founding != k.founding {
		return ErrOtherLedger
	}
	added := Note{Founding: k.founding, List: k.known.add(note.List)}
	if added.Len() == 0 {
		return nil
	}
	line, err := added.lines()
	if err == nil {
		err = k.append(line)
	}
	if err != nil {
		k.known = nil
	}
	return err
}

func (k *NoteKeeper) append(line []byte) error {
	file, err := k.FS.OpenReadWrite(k.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(line, k.size)
	k.size += int64(len(line))
	return errors.Join(err, file.Sync(), file.Close())
}

// load reads a file that is not as it was left, and writes it again, so that it ends in a whole line and all of it is durable.
func (k *NoteKeeper) load(founding uint64) error {
	if stat, err := k.FS.Stat(k.Path); k.known != nil && err == nil && stat.Size() == k.size {
		return nil
	}
	k.known, k.keptRemovals, k.keptLasting = nil, 0, 0
	note, err := ReadNote(k.FS, k.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		note = &Note{Founding: founding}
	case err != nil:
		return err
	case note.Founding != founding:
		return ErrOtherLedger
	}
	note.Replicas = union(note.Replicas, k.Replica)
	if err := note.Write(k.FS, k.Path); err != nil {
		return err
	}
	stat, err := k.FS.Stat(k.Path)
	if err != nil {
		return err
	}
	k.known, k.founding, k.size = knownKeys{}, note.Founding, stat.Size()
	k.known.add(note.List)
	return nil
}

// Keep is Add for a store's own note, which only grows. It moves aside a file that is damaged or another ledger's, and returns where to.
func (k *NoteKeeper) Keep(own *Note) (aside string, err error) {
	if err = k.load(own.Founding); err == nil {
		err = k.Add(&Note{Founding: own.Founding, List: entry.List{Removals: own.Removals[k.keptRemovals:], Lasting: own.Lasting[k.keptLasting:]}})
	}
	if errors.Is(err, errNotANote) || errors.Is(err, ErrOtherLedger) {
		aside = fmt.Sprintf("%s.%d.aside", k.Path, time.Now().UnixMilli())
		if err = k.FS.Rename(k.Path, aside); err == nil {
			err = k.Add(own)
		}
	}
	if err == nil {
		k.keptRemovals, k.keptLasting = len(own.Removals), len(own.Lasting)
	}
	return aside, err
}

// Readable fails if the file, or one that Keep has moved aside, cannot be read or trusted. That may be the only record of an erasure.
func (k *NoteKeeper) Readable() error {
	dir, own := k.FS.PathDir(k.Path), k.FS.PathBase(k.Path)
	names, err := k.FS.List(dir)
	for _, name := range names {
		if name == own || strings.HasPrefix(name, own+".") && strings.HasSuffix(name, ".aside") {
			note, unread := ReadNote(k.FS, k.FS.PathJoin(dir, name))
			if unread == nil && name == own && len(note.Unchecked) > 0 {
				unread = fmt.Errorf("%s: %d of its removals are only in lines with no checksum", k.Path, len(note.Unchecked))
			}
			err = errors.Join(err, unread)
		}
	}
	return err
}

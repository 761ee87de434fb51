package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

const (
	// readBackEvery is how long damage to a list can go unnoticed.
	readBackEvery = 15 * time.Second
	// shortList bounds the lists that are also read back at each change, so that a change's cost does not grow with history.
	shortList = 256 << 10
)

// A NoteKeeper only ever adds to a replica's NoteFile, since the data folder may be behind it. It is for one goroutine at a time.
type NoteKeeper struct {
	FS            vfs.FS
	Path, Replica string

	// size is that of the file as it was left, or 0 if it must be read again.
	size int64
	// sum is its checksum, and readAt when it was last read back against that.
	sum    uint32
	readAt time.Time
	// keptRev is the revision up to which it is known to have the ledger's own.
	keptRev uint64
}

// Add durably adds what the file lacks, and makes the file if there is none.
func (k *NoteKeeper) Add(note *Note) error {
	k.readBack()
	all, err := ReadNote(k.FS, k.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		all = &Note{Founding: note.Founding}
	case err != nil:
		return err
	case all.Founding != note.Founding:
		return ErrOtherLedger
	}
	added := all.Lacks(note.List)
	if k.size > 0 {
		return k.append(&Note{Founding: note.Founding, List: added})
	}
	// It is written again, so that it ends in a whole line and all of it is durable.
	all.Replicas = []string{k.Replica} // A list that was appended to it does not stand for what that replica lists later.
	all.Removals, all.Lasting = append(all.Removals, added.Removals...), append(all.Lasting, added.Lasting...)
	all.Unchecked = (&Note{List: added}).Lacks(entry.List{Removals: all.Unchecked}).Removals
	content, err := all.lines()
	if err == nil {
		err = all.Write(k.FS, k.Path)
	}
	if err == nil {
		k.size, k.sum = int64(len(content)), crc32.ChecksumIEEE(content)
	}
	return err
}

// readBack reports whether the file is as it was left, and otherwise forgets what it knew of it.
func (k *NoteKeeper) readBack() bool {
	content, err := disklog.ReadFile(k.FS, k.Path)
	if k.readAt = time.Now(); err != nil || k.size == 0 || int64(len(content)) != k.size || crc32.ChecksumIEEE(content) != k.sum {
		k.size, k.keptRev = 0, 0
	}
	return k.size > 0
}

func (k *NoteKeeper) sameSize() bool {
	stat, err := k.FS.Stat(k.Path)
	return k.size > 0 && err == nil && stat.Size() == k.size
}

func (k *NoteKeeper) append(note *Note) error {
	if note.Len() == 0 {
		return nil
	}
	line, err := note.lines()
	if err != nil {
		return err
	}
	file, err := k.FS.OpenReadWrite(k.Path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(line, k.size)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if k.size, k.sum = k.size+int64(len(line)), crc32.Update(k.sum, crc32.IEEETable, line); err != nil {
		k.size = 0
	}
	return err
}

// A NoteSource is a Store.
type NoteSource interface {
	NoteAfter(rev uint64) (note *Note, upTo uint64, err error)
}

// Keep adds what a store has gained. It decodes the file only if that is not as it was left, so it may repeat what Add
// has written. It moves aside a file that is damaged or another ledger's, and returns where to.
func (k *NoteKeeper) Keep(source NoteSource) (aside string, err error) {
	own, upTo, err := source.NoteAfter(k.keptRev)
	if err == nil && (own.Len() > 0 && k.size <= shortList || !k.sameSize() || time.Since(k.readAt) > readBackEvery) && !k.readBack() {
		own, upTo, err = source.NoteAfter(0)
	}
	if err == nil && k.keptRev > 0 {
		err = k.append(own)
	} else if err == nil && (k.size == 0 || upTo > 0) {
		err = k.Add(own)
	}
	if errors.Is(err, errNotANote) || errors.Is(err, ErrOtherLedger) {
		aside = fmt.Sprintf("%s.%d.aside", k.Path, time.Now().UnixMilli())
		content, _ := disklog.ReadFile(k.FS, k.Path) // What cannot be read now is still in the file that is kept.
		if err = k.FS.Rename(k.Path, aside); err == nil {
			sound := soundLines(content, own.Founding)
			err = k.Add(&Note{Founding: own.Founding, List: entry.List{Removals: slices.Concat(own.Removals, sound.Removals), Lasting: slices.Concat(own.Lasting, sound.Lasting)}})
		}
	}
	if err == nil {
		k.keptRev = upTo
	}
	return aside, err
}

// Readable fails if the file, or one that Keep has moved aside, cannot be read or trusted. That may be the only record of an erasure.
func (k *NoteKeeper) Readable() error {
	dir, own := k.FS.PathDir(k.Path), k.FS.PathBase(k.Path)
	names, err := k.FS.List(dir)
	for _, name := range names {
		if name == own || movedAside(name, own) {
			note, unread := ReadNote(k.FS, k.FS.PathJoin(dir, name))
			if unread == nil && name == own && len(note.Unchecked) > 0 {
				unread = fmt.Errorf("%s: %d of its removals are only in lines with no checksum", k.Path, len(note.Unchecked))
			}
			err = errors.Join(err, unread)
		}
	}
	return err
}

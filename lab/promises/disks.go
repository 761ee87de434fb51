package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

func (n *nodes) disk(name string) string { return n.site.path("disks/" + name) }

func (n *nodes) data(name string) string { return n.disk(name) + "/data" }

func (n *nodes) spare(name string) string { return n.disk(name) + "/spare" }

func (n *nodes) wipe(names ...string) {
	for _, name := range names {
		n.fail(os.RemoveAll(n.data(name)))
	}
}

// snapshot copies the replicas' data to their spares, all as of one moment, which is after the one that it gives.
// It also copies their notes, for swapNotes.
func (n *nodes) snapshot(names ...string) (copied instant) {
	copied = now()
	n.pause(names...)
	for _, name := range names {
		n.fail(os.RemoveAll(n.spare(name)))
		n.fail(os.CopyFS(n.spare(name), os.DirFS(n.data(name))))
	}
	n.copyNotes(names...)
	n.revive(names...)
	return copied
}

// swap exchanges dead replicas' data with their spares.
func (n *nodes) swap(names ...string) {
	for _, name := range names {
		aside := n.data(name) + ".aside"
		n.fail(os.Rename(n.data(name), aside))
		n.fail(os.Rename(n.spare(name), n.data(name)))
		n.fail(os.Rename(aside, n.spare(name)))
	}
}

// noteFiles are what nodes keep in their credentials folders to notice a rollback.
var noteFiles = []string{"ledger-progress", "ledger-commit", "ledger-lacks", "ledger-marks"}

// eachNote visits the paths of the nodes' notes and of their spares. Neither need exist.
func (n *nodes) eachNote(names []string, visit func(note, spare string) error) {
	for _, name := range names {
		for _, file := range noteFiles {
			n.fail(visit(filepath.Join(n.site.credentials(name), file), n.site.path(name+"."+file)))
		}
	}
}

func (n *nodes) copyNotes(names ...string) {
	n.eachNote(names, func(note, spare string) error {
		content, err := os.ReadFile(note)
		if errors.Is(err, os.ErrNotExist) {
			return os.RemoveAll(spare)
		}
		return errors.Join(err, os.WriteFile(spare, content, 0o600))
	})
}

// swapNotes exchanges dead nodes' notes with their spares. With swap, it puts whole machines back.
func (n *nodes) swapNotes(names ...string) {
	n.eachNote(names, func(note, spare string) error {
		for _, move := range [][2]string{{note, note + ".aside"}, {spare, note}, {note + ".aside", spare}} {
			if err := os.Rename(move[0], move[1]); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		return nil
	})
}

// The log's layout, from internal/ledger/README.md.
const (
	segmentHeaderSize = 16
	frameHeaderSize   = 37
	lengthOffset      = 8
	indexOffset       = 13
	kindSaves         = 19
	inData            = frameHeaderSize + 20
	leastVerdictSize  = 100 // an entry of that kind may also be empty
)

// A frame is the place of one entry of a replica's log.
type frame struct {
	file         string
	offset, size int
	index        uint64
}

// saves lists the frames that hold verdicts, in the order of the replica's files.
func (n *nodes) saves(name string) (frames []frame, err error) {
	files, _ := filepath.Glob(n.data(name) + "/log/*.log")
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		for at := segmentHeaderSize; at+frameHeaderSize < len(text); {
			f := frame{file, at, frameHeaderSize + int(binary.BigEndian.Uint32(text[at+lengthOffset:])), binary.BigEndian.Uint64(text[at+indexOffset:])}
			if binary.BigEndian.Uint32(text[at:]) != crc32.Checksum(text[at+4:at+frameHeaderSize], crc32.MakeTable(crc32.Castagnoli)) {
				break // Zeros and a seal follow the last frame.
			}
			if f.size > frameHeaderSize+leastVerdictSize && at+f.size <= len(text) && text[at+frameHeaderSize] == kindSaves {
				frames = append(frames, f)
			}
			at += f.size
		}
	}
	if len(frames) == 0 {
		return nil, fmt.Errorf("the log of %s holds no verdict", name)
	}
	return frames, nil
}

// flip inverts one bit, that many bytes into the frame.
func (f frame) flip(at int) error {
	file, err := os.OpenFile(f.file, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	b := make([]byte, 1)
	if _, err = file.ReadAt(b, int64(f.offset+at)); err == nil {
		_, err = file.WriteAt([]byte{b[0] ^ 1}, int64(f.offset+at))
	}
	return errors.Join(err, file.Close())
}

// cutShort leaves the data folder as a copy that was interrupted in this frame would.
func (f frame) cutShort() error {
	log := filepath.Dir(f.file)
	err := errors.Join(os.Truncate(f.file, int64(f.offset+f.size/2)), os.RemoveAll(filepath.Join(log, "../index")))
	files, _ := filepath.Glob(log + "/*.log")
	for _, later := range files[slices.Index(files, f.file)+1:] {
		err = errors.Join(err, os.Remove(later))
	}
	return err
}

// mountDisks gives each replica a disk of 400 MiB, in memory.
func (n *nodes) mountDisks(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.MkdirAll(n.disk(name), 0o700), syscall.Mount("tmpfs", n.disk(name), "tmpfs", 0, "size=400m"))
	}
	return err
}

// fill writes to the replicas' disks until not a byte is left. It needs mountDisks.
func (n *nodes) fill(names ...string) {
	for _, name := range names {
		err := os.WriteFile(n.disk(name)+"/filler", make([]byte, 400<<20), 0o600)
		if !errors.Is(err, syscall.ENOSPC) {
			n.fail(errors.Join(fmt.Errorf("the disk of %s did not fill", name), err))
		}
	}
}

func (n *nodes) free(names ...string) {
	for _, name := range names {
		n.fail(os.Remove(n.disk(name) + "/filler"))
	}
}

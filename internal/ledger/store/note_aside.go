package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// A list that a replica has moved aside as damaged may be the only record of an erasure, if its data folder was behind it.

func movedAside(name, from string) bool {
	return strings.HasPrefix(name, from+".") && strings.HasSuffix(name, ".aside")
}

// soundLines returns what is in those lines of a damaged list that are of the given ledger and still fit their checksums.
func soundLines(content []byte, founding uint64) (sound entry.List) {
	for text := range bytes.Lines(content) {
		if line := new(noteLine); line.decode(text) && line.Sum != "" && line.Founding == founding {
			sound.Removals, sound.Lasting = append(sound.Removals, line.Removals...), append(sound.Lasting, line.Lasting...)
		}
	}
	return sound
}

// AddAside adds what can be trusted of the lists that were moved aside from the given ones, and returns those that are damaged.
func (n *Note) AddAside(disk vfs.FS, paths ...string) (damaged []string, _ error) {
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		names, err := disk.List(disk.PathDir(path))
		if err != nil && !errors.Is(err, fs.ErrPermission) { // The file may be all that this user was given.
			return nil, err
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !movedAside(name, disk.PathBase(path)) }) {
			aside := disk.PathJoin(disk.PathDir(path), name)
			content, err := disklog.ReadFile(disk, aside)
			if err != nil || new(noteReader).read(aside, content) != nil {
				damaged = append(damaged, aside)
			}
			_ = n.Join(&Note{Founding: n.Founding, List: soundLines(content, n.Founding)}) // It is of the same ledger.
		}
	}
	return damaged, nil
}

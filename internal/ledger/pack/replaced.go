package pack

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
)

// SliceCopies is a folder of the slices that purges have lately put in the archive, in one folder for each pack.
// One goroutine at a time may use the copies of a pack.
type SliceCopies struct {
	FS  vfs.FS
	Dir string
}

func (c SliceCopies) dirOf(info *Info) string {
	return c.FS.PathJoin(c.Dir, hex.EncodeToString(info.Sum[:]))
}

func (c SliceCopies) list(dir string) ([]string, error) {
	names, err := c.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Keep makes a copy durable, in place of any earlier one of that slice.
func (c SliceCopies) Keep(info *Info, name string, object []byte) error {
	if err := disklog.MakeDir(c.FS, c.dirOf(info)); err != nil {
		return err
	}
	return disklog.WriteFile(c.FS, c.FS.PathJoin(c.dirOf(info), name), object)
}

// Packs returns those that have copies. Only their sums are known.
func (c SliceCopies) Packs() (packs []Info, _ error) {
	names, err := c.list(c.Dir)
	for _, name := range names {
		if sum, _ := hex.DecodeString(name); len(sum) == sha256.Size {
			packs = append(packs, Info{Sum: [sha256.Size]byte(sum)})
		}
	}
	return packs, err
}

// Drop deletes a pack's copies.
func (c SliceCopies) Drop(info *Info) error {
	if _, err := c.FS.Stat(c.dirOf(info)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(c.FS.RemoveAll(c.dirOf(info)), disklog.SyncDir(c.FS, c.Dir))
}

// DropSome deletes the named copies of a pack.
func (c SliceCopies) DropSome(info *Info, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, c.FS.RemoveAll(c.FS.PathJoin(c.dirOf(info), name)))
	}
	return errors.Join(err, disklog.SyncDir(c.FS, c.dirOf(info)))
}

// Compare returns the names of the copies that are of no more use, since they are damaged or the archive has another sound version.
// Where the archive has none it puts the copy back, and calls puttingBack first: that copy may have data that a peer has purged since.
func (c SliceCopies) Compare(ctx context.Context, a Archive, info *Info, puttingBack func(name string)) (useless []string, _ error) {
	names, err := c.list(c.dirOf(info))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		kept, err := disklog.ReadFile(c.FS, c.FS.PathJoin(c.dirOf(info), name))
		if err != nil || !soundSlice(name, kept) {
			useless = append(useless, name)
			continue
		}
		current, err := readSoundSlice(ctx, a, name)
		switch {
		case Lost(err):
			puttingBack(name)
			err = putSliceBack(ctx, a, name, kept)
		case err == nil && !bytes.Equal(current, kept):
			useless = append(useless, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return useless, nil
}

func soundSlice(name string, object []byte) bool {
	content := len(object) - tagBytes
	return content > 0 && bytes.Equal(sealSlice(name, object[:content:content]), object)
}

func readSoundSlice(ctx context.Context, a Archive, name string) ([]byte, error) {
	object, err := ReadObject(ctx, a, name)
	if err == nil && !soundSlice(name, object) {
		err = fmt.Errorf("%s: %w", name, ErrAltered)
	}
	return object, err
}

// putSliceBack replaces no sound slice. If a peer has put one there meanwhile it fails, so that the two are compared again.
func putSliceBack(ctx context.Context, a Archive, name string, object []byte) error {
	err := PutIf(ctx, a, name, bytes.NewReader(object), int64(len(object)), func(ctx context.Context) error {
		if _, err := readSoundSlice(ctx, a, name); !Lost(err) {
			return errors.Join(err, ErrReplaced)
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrRepeated) {
		return fmt.Errorf("put %s back in the archive: %w", name, err)
	}
	return nil
}

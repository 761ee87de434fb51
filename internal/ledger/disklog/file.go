package disklog

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const syncBytes = 512 << 10

// WriteFile replaces a file durably, all or nothing.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A large file that is synced all at once would hold up the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes})
	for chunk := range slices.Chunk(content, syncBytes) {
		if err == nil {
			_, err = file.Write(slices.Clone(chunk)) // A vfs.File may change what it is given.
		}
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// overwrite durably changes some bytes of a file.
func overwrite(fs vfs.FS, path string, b []byte, offset int64) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(b, offset)
	return errors.Join(err, file.SyncData(), file.Close())
}

// release deletes a segment, and cuts short any read of it. Freeing all its space at once would hold up the log's syncs.
func release(fs vfs.FS, path string) error {
	if stat, err := fs.Stat(path); err != nil || stat.Size() <= syncBytes {
		return fs.Remove(path)
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = fs.Remove(path); err == nil {
		shrink(file)
	}
	return errors.Join(err, file.Close())
}

// ReadFile returns all of a file.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// MakeDir durably makes a folder that only its owner can enter.
func MakeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); err == nil || fs.PathDir(dir) == dir {
		return err
	}
	if err := errors.Join(MakeDir(fs, fs.PathDir(dir)), fs.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(dir))
}

// SyncDir makes a folder's list of files durable.
func SyncDir(fs vfs.FS, dir string) error {
	file, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Package keyfile reads and writes files that hold secrets.
package keyfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// Read returns the content of a secret file. It refuses one that other users
// can read or change, because such a secret must be taken as known to them.
func Read(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	mode := info.Mode().Perm()
	open := mode&0o007 != 0 || mode&0o070 != 0 && !hasOwnGroup(info)
	// Windows has access lists, and Go reports every file there as open to all.
	if open && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s holds a secret but is open to other users (mode %03o): run chmod 600 on it", path, mode)
	}
	return os.ReadFile(path)
}

// Write replaces the file at path with one that only its owner can read, and
// makes any missing folders private too. After a crash the file holds either
// all of the old content or all of the new.
func Write(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return SyncDir(dir)
}

// SyncDir makes the names in a folder durable.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" {
		return nil // a folder cannot be opened for syncing there
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

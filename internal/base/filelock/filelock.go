// Package filelock keeps two runs of a command from writing the same files. A lock ends with its process.
package filelock

import (
	"errors"
	"io/fs"
	"os"
)

// Hold makes a file that serves only as a lock, and fails at once if another holds it. release deletes it.
func Hold(path string) (release func(), err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = Try(file); err == nil && !isAt(file, path) { // Its holder has just deleted it.
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() { // One that is left behind stops nobody.
		kept := os.Remove(path) != nil
		if _ = file.Close(); kept { // Windows deletes no file that anybody has open.
			_ = os.Remove(path)
		}
	}, nil
}

func isAt(file *os.File, path string) bool {
	opened, err := file.Stat()
	if err != nil {
		return false
	}
	named, err := os.Stat(path)
	return err == nil && os.SameFile(opened, named)
}

package credentials

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"regioncheck/internal/pki/keyfile"
)

// CopyOnce makes a node's folder from a read-only one, unless it exists. It appears whole or not at all.
// The source may be a Kubernetes Secret, whose files are links into hidden folders.
func CopyOnce(from, to string) error {
	if _, err := os.Stat(to); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	partial := filepath.Clean(to) + ".partial"
	if err := errors.Join(os.RemoveAll(partial), os.Mkdir(partial, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		content, err := os.ReadFile(filepath.Join(from, entry.Name()))
		if err == nil {
			err = keyfile.Write(filepath.Join(partial, entry.Name()), content)
		}
		if err != nil {
			return err
		}
	}
	if _, _, err := Load(partial); err != nil {
		return err
	}
	if err := os.Rename(partial, to); err != nil {
		return err
	}
	return keyfile.SyncDir(filepath.Dir(partial))
}

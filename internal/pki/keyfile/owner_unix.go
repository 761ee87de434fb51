//go:build unix

package keyfile

import (
	"io/fs"
	"os"
	"syscall"
)

// KeepOwner notes who owns a folder that root is about to fill. The function that it returns gives that user all that is
// in it then, since a service could not open root's files.
func KeepOwner(dir string) (handOver func() error) {
	var owner syscall.Stat_t
	if os.Geteuid() != 0 || syscall.Stat(dir, &owner) != nil || owner.Uid == 0 {
		return func() error { return nil }
	}
	return func() error {
		root, err := os.OpenRoot(dir) // No link leads out of it.
		if err != nil {
			return err
		}
		defer root.Close()
		return fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
			if err == nil {
				err = root.Lchown(path, int(owner.Uid), int(owner.Gid))
			}
			if os.IsNotExist(err) { // A running node has replaced it.
				return nil
			}
			return err
		})
	}
}

//go:build unix

package evidence

import (
	"os"

	"golang.org/x/sys/unix"
)

// lock fails at once if another holds the lock, which ends when the file is closed.
func lock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

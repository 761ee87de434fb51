package filelock

import (
	"math"
	"os"

	"golang.org/x/sys/windows"
)

// Try fails at once if another holds the lock, which ends when the file is closed.
// Windows keeps readers out of what is locked, so that is a byte far beyond the end.
func Try(file *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	return windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: math.MaxInt32})
}

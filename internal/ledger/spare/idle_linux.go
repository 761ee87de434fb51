package spare

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Idle gives the calling goroutine, until it ends, a thread that runs only on a core that nothing else wants.
func Idle() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) // Without it, saves only wait longer.
}

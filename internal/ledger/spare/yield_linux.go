package spare

import "golang.org/x/sys/unix"

// The call is not a raw one, so the runtime does not wait for a thread that has given its core away.
func yieldCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // It cannot fail.

package buffers

import "runtime"

// Ballast makes the heap count as 48 MB larger until release is called, and never touches that memory. It is for a process
// that keeps little and passes on much, which would otherwise collect its garbage after every few pages. A higher GOGC
// would do the same, but would also multiply a large heap.
func Ballast() (release func()) {
	ballast := make([]byte, 48<<20)
	return func() { runtime.KeepAlive(ballast) }
}

package verifier

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// affinity gives each worker a core. A virtual machine's kernel may leave two busy
// threads on one core for seconds while the next is idle.
type affinity struct {
	allowed unix.CPUSet
	cores   []int
}

// findAffinity returns nil if the process may use more cores than it has workers.
// Those cores are probably shared, and only the kernel knows which are free.
func findAffinity(workers int) *affinity {
	s := new(affinity)
	if unix.SchedGetaffinity(0, &s.allowed) != nil || s.allowed.Count() != workers {
		return nil
	}
	for core := 0; len(s.cores) < workers; core++ {
		if s.allowed.IsSet(core) {
			s.cores = append(s.cores, core)
		}
	}
	return s
}

// take moves the calling thread to the worker's core. It does not pin it there,
// since the thread will go on to run other goroutines. A failure costs only speed.
func (s *affinity) take(worker int) {
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	if int(core) == s.cores[worker] {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var own unix.CPUSet
	own.Set(s.cores[worker])
	_ = unix.SchedSetaffinity(0, &own)
	_ = unix.SchedSetaffinity(0, &s.allowed)
}

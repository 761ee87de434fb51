package stamp

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timer of the kernel's. One of Go's would also wake the runtime's monitor thread, twice each time.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an alarm that is not set.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("make a timer: %w", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, _ = a.file.SyscallConn() // fails only on a nil file
	return a, nil
}

// Set makes it ring once after a time above 0, in place of any earlier setting. Any goroutine may call it.
func (a *Alarm) Set(after time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // both calls fail only once it is closed
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil)
	})
}

// Run calls ring each time that it rings, until it is closed.
func (a *Alarm) Run(ring func()) {
	var rings uint64
	rang := func(fd uintptr) bool {
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
		return errno == 0
	}
	for a.raw.Read(rang) == nil {
		ring()
	}
}

// Close ends Run.
func (a *Alarm) Close() error { return a.file.Close() }

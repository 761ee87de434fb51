package stamp

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// waiter parks a goroutine until a socket has a packet, or for a short time.
//
// Go's poller wakes a thread for every packet that a socket sends, receives or
// stamps, whether or not anyone is waiting, and its timers are late by up to a
// millisecond. So it is given only an epoll set, in which the socket or a timer
// is armed for one event at a time. During pauses the socket is not in the set at all, since the kernel would
// still take the set's lock for every packet and stamp.
type waiter struct {
	set           *os.File
	raw           syscall.RawConn
	socket, timer int
	watching      bool   // the socket is in the set
	drain         func() // empties the socket's error queue

	// The state of one wait. poll is ready, bound once.
	pause time.Duration
	armed bool
	event unix.EpollEvent
	poll  func(set uintptr) bool
}

func newWaiter(socket int, drain func()) (*waiter, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	w := &waiter{socket: socket, drain: drain}
	if w.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return nil, errors.Join(err, unix.Close(set))
	}
	err = errors.Join(
		unix.SetNonblock(set, true),
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, w.timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
	)
	w.set, w.poll = os.NewFile(uintptr(set), "epoll"), w.ready
	w.raw, _ = w.set.SyscallConn() // fails only on a nil file
	if err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func (w *waiter) Wait(pause time.Duration) error {
	w.pause, w.armed = pause, false
	return w.raw.Read(w.poll)
}

// ready arms the set when first called, and collects its event. It looks at once,
// since an event that is already in the set would not wake Go's poller again.
func (w *waiter) ready(set uintptr) bool {
	// Setting the timer fails only on a closed descriptor, and close waits for this call.
	switch {
	case w.armed:
	case w.pause > 0:
		if w.watching {
			w.watching = unix.EpollCtl(int(set), unix.EPOLL_CTL_DEL, w.socket, nil) != nil
		}
		_ = unix.TimerfdSettime(w.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(w.pause))}, nil)
	default:
		op := unix.EPOLL_CTL_ADD
		if w.watching {
			op = unix.EPOLL_CTL_MOD
		}
		if unix.EpollCtl(int(set), op, w.socket, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil {
			return true // The kernel is short of memory, so the caller looks for itself.
		}
		w.watching = true
	}
	w.armed = true
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&w.event)), 1, 0, 0, 0)
	if errno != 0 || n == 0 {
		return false
	}
	if w.event.Events&unix.EPOLLERR != 0 {
		w.drain() // a late send stamp would end every wait
	}
	return true
}

func (w *waiter) close() error {
	if err := w.set.Close(); err != nil {
		return err
	}
	return unix.Close(w.timer)
}

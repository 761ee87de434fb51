package dataset

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longestSpin is how long reads are polled for. Waking from a sleep takes as long as a fast disk does.
const longestSpin = 2 * time.Millisecond

// openUncached opens a file so that its reads neither use nor disturb the page cache, if its file system can.
func openUncached(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return os.Open(path)
	}
	return f, err
}

// iocb and ioEvent are the kernel's structs in linux/aio_abi.h. The opcode of a read is 0.
type iocb struct {
	data                 uint64
	_                    [2]uint32
	_                    [2]uint16
	fd                   uint32
	buffer, size, offset uint64
	_                    [2]uint64
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

// reader gives the disk all of a probe's reads in one system call, by the kernel's asynchronous I/O.
type reader struct {
	context  uintptr
	requests []iocb
	pointers []*iocb
	events   []ioEvent
}

func newReader(most int) (*reader, error) {
	r := &reader{requests: make([]iocb, most), pointers: make([]*iocb, most), events: make([]ioEvent, most)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(most), uintptr(unsafe.Pointer(&r.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return r, nil
}

func (r *reader) close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, r.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}

// readAll returns only once the kernel has let go of every buffer.
func (r *reader) readAll(reads []read) (err error) {
	for i, read := range reads {
		r.pointers[i], r.requests[i] = &r.requests[i], iocb{
			data: uint64(i), fd: uint32(read.file.Fd()), offset: uint64(read.offset),
			buffer: uint64(uintptr(unsafe.Pointer(&read.buffer[0]))), size: uint64(len(read.buffer)),
		}
	}
	var begun uintptr
	for all := uintptr(len(reads)); begun < all && err == nil; {
		if n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, r.context, all-begun, uintptr(unsafe.Pointer(&r.pointers[begun]))); errno == 0 {
			begun += n
		} else {
			err = os.NewSyscallError("io_submit", errno)
		}
	}
	for began := time.Now(); begun > 0; {
		var least uintptr
		if time.Since(began) > longestSpin {
			least = begun
		}
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, r.context, least, begun, uintptr(unsafe.Pointer(&r.events[0])), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return os.NewSyscallError("io_getevents", errno)
		}
		for _, event := range r.events[:n] {
			read := &reads[event.data]
			var failure error
			if event.result < 0 {
				failure = &fs.PathError{Op: "read", Path: read.file.Name(), Err: unix.Errno(-event.result)}
			}
			err = cmp.Or(err, read.ended(int(event.result), failure))
		}
		begun -= n
	}
	return err
}

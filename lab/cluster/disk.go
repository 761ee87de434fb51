package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slowSync is how much longer each sync takes on a slow disk.
const slowSync = 300 * time.Millisecond

// A disk can hold up a node's syncs. The kernel stops the node in each one and asks the lab, which needs no root:
// see seccomp_unotify(2).
type disk struct {
	slow atomic.Int32 // how many faults are slowing it
}

// The kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	syncNotice struct {
		id uint64
		_  [72]byte
	}
	syncReply struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// spawn starts a command on the disk. A filter cannot be taken off a thread, so the command gets a thread of its own
// to inherit it from, which lasts until ended is closed.
func (d *disk) spawn(cmd *exec.Cmd, cpus []int, ended <-chan struct{}) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		notices, err := noticeSyncs()
		if err != nil {
			started <- fmt.Errorf("slow_disk needs seccomp's notices, as in Linux 5.8 or later: %w", err)
			return
		}
		go d.serve(notices)
		err = onCPUs(cpus, cmd.Start)
		if started <- err; err == nil {
			<-ended
		}
	}()
	return <-started
}

// noticeSyncs has the kernel tell the returned file of each sync by this thread and its children.
func noticeSyncs() (*os.File, error) {
	const load, equal, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load, K: 0}, // the call's number
		{Code: equal, K: unix.SYS_FSYNC, Jt: 2},
		{Code: equal, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
		{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without the second flag, some kernels would slow the whole node to guard against speculation.
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, errno
	}
	return os.NewFile(fd, "syncs"), nil
}

// serve lets each sync go on, late if the disk is slow, until nobody is left to sync.
func (d *disk) serve(notices *os.File) {
	defer func() { _ = notices.Close() }()
	control := func(request uintptr, argument unsafe.Pointer) bool {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, notices.Fd(), request, uintptr(argument))
		return errno == 0 // If not, the caller has died or been interrupted.
	}
	for {
		ready := []unix.PollFd{{Fd: int32(notices.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil && !errors.Is(err, unix.EINTR) || ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		notice := new(syncNotice)
		if ready[0].Revents&unix.POLLIN == 0 || !control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(notice)) {
			continue
		}
		resume := func() {
			control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&syncReply{id: notice.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
		}
		if d.slow.Load() > 0 {
			time.AfterFunc(slowSync, resume)
		} else {
			resume()
		}
	}
}

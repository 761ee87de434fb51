package confine

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Self is the path of the running program, even once an upgrade has replaced its file.
const Self = "/proc/self/exe"

// Memory makes this process fail beyond so many bytes. It counts the heap, and not the addresses that Go only reserves.
func Memory(bytes uint64) error { return lower(unix.RLIMIT_DATA, bytes) }

// CPU ends this process after so many seconds of CPU time.
func CPU(seconds uint64) error { return lower(unix.RLIMIT_CPU, seconds) }

func lower(resource int, most uint64) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		return err
	}
	most = min(most, limit.Max)
	return unix.Setrlimit(resource, &unix.Rlimit{Cur: most, Max: most})
}

// steps leave a thread about a tenth of a core that one of normal priority wants too.
const steps = 10

// Yield lowers the priority of this process and its children, and makes them the first to be
// killed when the machine has no memory left.
func Yield() error {
	own, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	nice := min(own.Nice+steps, 19)
	// A priority is a thread's, and a new thread takes its maker's.
	done := map[string]bool{}
	for more := true; more; {
		threads, err := os.ReadDir("/proc/self/task")
		if more = false; err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: nice}, 0); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			more, done[thread.Name()] = more || !done[thread.Name()], true
		}
	}
	return os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
}

// Tie has the kernel kill a child when this process dies, even if the child is frozen. The goroutine that calls it must
// start the child, and call done once that has ended.
func Tie(child *exec.Cmd) (done func()) {
	// The kernel sends the signal when the thread that started the child ends, so that thread must stay.
	runtime.LockOSThread()
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return runtime.UnlockOSThread
}

// RunBehind runs a tied child. Under a CPU quota, it and its own children get only what this process leaves.
func RunBehind(child *exec.Cmd) error {
	defer Tie(child)()
	if err := child.Start(); err != nil {
		return err
	}
	ctx, ended := context.WithCancel(context.Background())
	defer ended()
	go pace(ctx, child.Process.Pid, quota)
	return child.Wait()
}

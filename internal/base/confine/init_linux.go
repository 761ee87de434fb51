package confine

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// RunAsInit is for the start of a program. Process 1 inherits every orphan, and cannot wait for those without taking the exit
// codes of its own children. So it runs the program again as its child, passes signals on, and reaps until that has ended.
// ran is false if this process should do the work itself.
func RunAsInit() (exitCode int, ran bool) {
	if os.Getpid() != 1 {
		return 0, false
	}
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT)
	// A group of its own keeps a terminal's signal from reaching it twice.
	child, err := os.StartProcess(Self, os.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: &syscall.SysProcAttr{Setpgid: true}})
	if err != nil { // As without /proc.
		signal.Stop(signals)
		return 0, false
	}
	go func() {
		for received := range signals {
			_ = child.Signal(received) // It may have just ended.
		}
	}()
	for {
		var status unix.WaitStatus
		switch pid, err := unix.Wait4(-1, &status, 0, nil); {
		case err != nil && !errors.Is(err, unix.EINTR):
			return 1, true
		case pid == child.Pid && status.Signaled():
			return 128 + int(status.Signal()), true
		case pid == child.Pid:
			return status.ExitStatus(), true
		}
	}
}

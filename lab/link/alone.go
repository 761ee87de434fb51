package link

// This file gives a line a process of its own, which is a copy of this program.

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// aloneProcess is the parent's end of such a process, which ends when its input does.
type aloneProcess struct {
	process *exec.Cmd
	stdin   io.WriteCloser
	stdout  io.Reader
}

// startAlone starts a process that knows its job by its name.
func startAlone(name string, cpu int, env []string, files ...*os.File) (*aloneProcess, error) {
	process := exec.Command("/proc/self/exe")
	process.ExtraFiles = files
	process.Args = []string{name}
	process.Env = slices.Concat(os.Environ(), []string{"GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1"}, env)
	process.Stderr = os.Stderr
	// With Linux's autogroup, a session weighs as much as all the nodes together, and so gets a core as it wakes. On two
	// cores that would starve the nodes: see journal/lab-on-time.md. Either way it outlasts an interrupt from the terminal.
	ownSession := runtime.NumCPU() > 2
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: ownSession, Setpgid: !ownSession}
	stdin, inErr := process.StdinPipe()
	stdout, outErr := process.StdoutPipe()
	started := make(chan error)
	go func() {
		// The process inherits this thread's settings. The thread is never unlocked, so it ends here.
		runtime.LockOSThread()
		if err := cmp.Or(inErr, outErr, tuneThread(cpu)); err != nil {
			started <- err
			return
		}
		started <- process.Start()
	}()
	return &aloneProcess{process, stdin, stdout}, <-started
}

// serveAlone returns at once, unless startAlone gave this process that name. Then it calls serve, which must run the
// line, and exits when that returns.
func serveAlone(name string, serve func(l *line, orders *gob.Decoder) error) {
	if os.Args[0] != name {
		return
	}
	_ = os.WriteFile("/proc/self/comm", []byte(name), 0) // only so that top does not call it "exe"
	go func() {
		stdin := &input{readable: make(chan struct{}, 1)}
		l, err := newLine()
		if err == nil {
			l.alone = true
			err = errors.Join(unix.SetNonblock(unix.Stdin, true), l.watch(unix.Stdin, stdin))
		}
		if err == nil {
			err = serve(l, gob.NewDecoder(stdin))
		}
		if !errors.Is(err, io.EOF) {
			fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
			os.Exit(1)
		}
		os.Exit(0)
	}()
	select {} // while packages are initialised, this goroutine is locked to its thread
}

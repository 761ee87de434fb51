package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stopGrace is how long a node has to stop by itself after SIGTERM.
const stopGrace = 10 * time.Second

// spawner runs functions on one thread that never ends. The kernel kills a child when the thread that started it ends,
// and Go ends any thread that a goroutine leaves locked.
var spawner = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

func spawn(cmd *exec.Cmd, cpus []int) error {
	started := make(chan error)
	spawner() <- func() { started <- onCPUs(cpus, cmd.Start) }
	return <-started
}

// A process is one run of a node's program.
type process struct {
	cmd *exec.Cmd
	// ended is closed once the process is gone and cmd.ProcessState is set.
	ended chan struct{}
}

// startProcess starts a program that dies with the lab, on those cores and that disk if any are given. It appends the
// output to the file at logPath.
func startProcess(argv, env []string, logPath string, cpus []int, on *disk) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	p := &process{cmd: exec.Command(argv[0], argv[1:]...), ended: make(chan struct{})}
	p.cmd.Env, p.cmd.Stdout, p.cmd.Stderr = append(os.Environ(), env...), log, log
	// Its own process group keeps Ctrl-C from reaching it before the lab has stopped the load.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if on == nil {
		err = spawn(p.cmd, cpus)
	} else {
		err = on.spawn(p.cmd, cpus, p.ended)
	}
	if err != nil {
		return nil, err
	}
	go func() {
		_ = p.cmd.Wait() // ProcessState says how it ended.
		close(p.ended)
	}()
	return p, nil
}

// signal ignores failure, which means that the process has ended. Whoever watches ended reports that.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// freeze returns once every thread has stopped, so that a pause is not recorded as starting before it did.
func (p *process) freeze() {
	p.signal(syscall.SIGSTOP)
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, p.cmd.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.ended
}

// terminate asks the process to stop, and kills it if it does not.
func (p *process) terminate() error {
	p.signal(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.ended:
	case <-time.After(stopGrace):
		p.kill()
		return fmt.Errorf("still ran %v after SIGTERM", stopGrace)
	}
	if !p.cmd.ProcessState.Success() {
		return fmt.Errorf("ended after SIGTERM with %v", p.cmd.ProcessState)
	}
	return nil
}

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// usage returns what the process has used so far. Finding its children takes a read for each of its threads.
func (p *process) usage(withChildren bool) Usage {
	if usage, err := ProcessUsage(p.cmd.Process.Pid); err == nil && p.running() {
		if !withChildren {
			return usage
		}
		for _, child := range family(p.cmd.Process.Pid)[1:] {
			more, _ := ProcessUsage(child) // It may have ended.
			usage = Usage{usage.CPU + more.CPU, usage.Memory + more.Memory, usage.PeakMemory + more.PeakMemory}
		}
		return usage
	}
	select {
	case <-p.ended:
	case <-time.After(time.Second):
		return Usage{} // it still runs, so it is the reading that failed
	}
	return Usage{CPU: p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()}
}

package cluster

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Usage is what a node has used.
type Usage struct {
	// CPU adds up all its runs.
	CPU time.Duration
	// Memory is its resident bytes now, and PeakMemory the most in this run.
	Memory, PeakMemory int64
}

// Processes returns the ids of a running node's process, and then of its descendants. A node that is down has none.
func (c *Cluster) Processes(node string) []int {
	m := c.member(node)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == nil {
		return nil
	}
	return family(m.process.cmd.Process.Pid)
}

// family returns a process and its running descendants, such as a coordinator's worker.
func family(pid int) []int {
	pids := []int{pid}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // A glob would also list each thread's folder.
	for _, thread := range threads {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", pid, thread.Name())) // The thread may have ended.
		for child := range strings.FieldsSeq(string(list)) {
			id, _ := strconv.Atoi(child)
			pids = append(pids, family(id)...)
		}
	}
	return pids
}

// ProcessUsage reads the usage of a running process.
func ProcessUsage(pid int) (Usage, error) {
	// This is the id that clock_getcpuclockid gives. Unlike /proc, the clock does not round to 10 ms.
	const scheduledTime = 2
	var cpu unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|scheduledTime), &cpu); err != nil {
		return Usage{}, err
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return Usage{}, err
	}
	size := func(field string) (kilobytes int64) {
		_, rest, _ := bytes.Cut(status, []byte(field))
		_, _ = fmt.Fscan(bytes.NewReader(rest), &kilobytes) // A process that is ending has no memory to list.
		return kilobytes << 10
	}
	return Usage{CPU: time.Duration(cpu.Nano()), Memory: size("VmRSS:"), PeakMemory: size("VmHWM:")}, nil
}

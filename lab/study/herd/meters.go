package herd

// This file measures the processes on a host, from outside, so that any release is measured alike.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/study/rig"
)

// A cost is what a process has used since the load began.
type cost struct {
	CPU time.Duration
	// Sent is the bytes that it gave to TCP connections, with any that were sent again.
	Sent uint64
}

// measure returns each process's cost at the start of every second and at the end, by the name of a replica or else of
// the driver on this host.
func (h *host) measure(ctx context.Context, start time.Time) (map[string][]cost, error) {
	costs, sent := map[string][]cost{}, map[string]*traffic{}
	replicas := h.cluster.Nodes().Of(scenario.Replica).Names()
	for _, name := range replicas {
		sent[name] = new(traffic)
	}
	for second := range len(newTally(h.length()).Seconds) {
		if err := sleep.Until(ctx, start.Add(time.Duration(second)*time.Second)); err != nil {
			return nil, err
		}
		for _, name := range replicas {
			for _, pid := range h.cluster.Processes(name) {
				if err := sent[name].read(pid); err != nil {
					return nil, fmt.Errorf("counting what %s sends: %w", name, err)
				}
			}
			costs[name] = append(costs[name], cost{CPU: h.cluster.Usage(name).CPU, Sent: sent[name].total})
		}
		driver := strings.TrimSpace("driver " + h.name)
		costs[driver] = append(costs[driver], cost{CPU: rig.CPU(append(h.cluster.ProxyPIDs(), os.Getpid())...)})
	}
	return costs, nil
}

// traffic adds up what a node's TCP connections send. It misses what one sent between its last reading and its end.
type traffic struct {
	total    uint64
	bySocket map[uint64]uint64 // by inode
}

// read asks the kernel about each socket of a child process. One that has ended adds nothing.
func (t *traffic) read(pid int) error {
	process, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = unix.Close(process) }()
	if t.bySocket == nil {
		t.bySocket = map[uint64]uint64{}
	}
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // It may be ending.
	for _, file := range files {
		if name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, file.Name())); !strings.HasPrefix(name, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(file.Name())
		borrowed, err := unix.PidfdGetfd(process, number, 0)
		if errors.Is(err, unix.EBADF) || errors.Is(err, unix.ESRCH) {
			continue
		} else if err != nil {
			return err
		}
		t.count(borrowed)
		_ = unix.Close(borrowed)
	}
	return nil
}

func (t *traffic) count(socket int) {
	var stat unix.Stat_t
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || unix.Fstat(socket, &stat) != nil {
		return // It is not TCP.
	}
	t.total += info.Bytes_sent - t.bySocket[stat.Ino]
	t.bySocket[stat.Ino] = info.Bytes_sent
}

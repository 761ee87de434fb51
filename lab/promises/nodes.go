package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

// nodes are a cluster's processes on this machine. Only one goroutine at a time may work any one node.
type nodes struct {
	site   *site
	byName map[string]*node

	mu     sync.Mutex
	faults []fault
	err    error
}

type node struct {
	role  string
	cmd   *exec.Cmd // nil while it is dead
	fault fault     // the one that it suffers now, if From is set
}

func (n *nodes) fail(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.err = errors.Join(n.err, err)
}

func (n *nodes) data(name string) string { return n.site.path("data/" + name) }

// endFault is called just before a node can act again.
func (n *nodes) endFault(node *node) {
	if node.fault.From != 0 {
		node.fault.To = now()
		n.mu.Lock()
		n.faults = append(n.faults, node.fault)
		n.mu.Unlock()
	}
	node.fault = fault{}
}

// mend starts the nodes that are dead, and wakes those that are paused.
func (n *nodes) mend(names ...string) {
	for _, name := range names {
		node := n.byName[name]
		n.endFault(node)
		if node.cmd != nil {
			n.fail(node.cmd.Process.Signal(syscall.SIGCONT))
		} else {
			n.fail(n.start(name, node))
		}
	}
}

func (n *nodes) start(name string, node *node) error {
	log, err := os.OpenFile(n.site.path(name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.site.program, node.role, "--credentials", n.site.path("cluster/nodes/"+name), "--data", n.data(name))
	cmd.Stderr = log
	if node.role == "coordinator" {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1") // so that the flood overloads it
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	node.cmd = cmd
	return nil
}

// kill signals all the nodes before it waits for any.
func (n *nodes) kill(names ...string) {
	for _, name := range names {
		if node := n.byName[name]; node.cmd != nil {
			n.fail(node.cmd.Process.Kill())
		}
	}
	for _, name := range names {
		node := n.byName[name]
		if node.cmd == nil {
			continue
		}
		_ = node.cmd.Wait() // the state below says how it ended
		if node.cmd.ProcessState.Exited() {
			n.fail(fmt.Errorf("%s had ended by itself: %v", name, node.cmd.ProcessState))
		}
		n.endFault(node)
		node.cmd, node.fault = nil, fault{Node: name, Kind: killed, From: now()}
	}
}

// pause returns once the kernel has stopped the nodes.
func (n *nodes) pause(names ...string) {
	for _, name := range names {
		node := n.byName[name]
		if node.cmd == nil {
			continue
		}
		n.fail(node.cmd.Process.Signal(syscall.SIGSTOP))
		for {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.cmd.Process.Pid))
			if err != nil || bytes.Contains(stat, []byte(") T ")) || bytes.Contains(stat, []byte(") Z ")) {
				break
			}
			time.Sleep(time.Millisecond)
		}
		node.fault = fault{Node: name, Kind: paused, From: now()}
	}
}

// runLocally installs a cluster on a loopback address of its own, and records it under faults.
func runLocally(ctx context.Context, s *site, load workload) error {
	plan, known := scenarios[load.scenario]
	if !known {
		return fmt.Errorf("unknown scenario %q", load.scenario)
	}
	host := fmt.Sprintf("127.44.%d.%d", os.Getpid()/250%250, 1+os.Getpid()%250)
	three := []string{host, host, host}
	if err := s.install(ctx, slices.Repeat([]string{host}, len(plan.replicas)), three, three); err != nil {
		return err
	}
	n := &nodes{site: s, byName: map[string]*node{}}
	for role, names := range map[string][]string{"ledger": plan.replicas, "coordinator": coordinatorNames, "verifier": verifierNames} {
		for _, name := range names {
			n.byName[name] = &node{role: role}
		}
		n.mend(names...)
		defer n.kill(names...)
	}
	if n.err != nil {
		return n.err
	}
	return record(ctx, s, load, func(ctx context.Context) (harm, error) { return n.injure(ctx, plan, load.seed) })
}

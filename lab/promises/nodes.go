package main

import (
	"bytes"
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
	network
	// relayed says that a relay takes the connections to each replica, even to a dead one.
	relayed bool

	mu     sync.Mutex
	faults []fault
	err    error
}

// twin names the copy of a replica that runs beside the original.
const twin = "twin"

type node struct {
	source string // the address that its connections come from
	flags  []string
	cmd    *exec.Cmd // nil while it is dead
	fault  fault     // the one that it suffers now, if From is set
}

func newNodes(s *site, plan scenario) *nodes {
	n := &nodes{site: s, byName: map[string]*node{}}
	for _, name := range slices.Concat(replicaNames, coordinatorNames, verifierNames, []string{twin}) {
		n.byName[name] = &node{source: loopback(2 + len(n.byName))}
	}
	for _, name := range replicaNames {
		if n.byName[name].flags = s.archived(); plan.window != "" {
			n.byName[name].flags = s.archived("--window", plan.window)
		}
	}
	return n
}

// in says that the kernel gives the node one of these states: T for stopped, Z for ended.
func (n *node) in(states string) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.cmd.Process.Pid))
	_, state, found := bytes.Cut(stat, []byte(") "))
	return err != nil || !found || bytes.ContainsAny(state[:1], states)
}

func (n *nodes) fail(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.err = errors.Join(n.err, err)
}

func (n *nodes) noteFault(f fault) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults = append(n.faults, f)
}

// endFault is called just before a node can act again.
func (n *nodes) endFault(node *node) {
	if node.fault.From != 0 {
		node.fault.To = now()
		n.noteFault(node.fault)
	}
	node.fault = fault{}
}

// revive starts the nodes that are dead, and wakes those that are paused.
func (n *nodes) revive(names ...string) {
	for _, name := range names {
		node := n.byName[name]
		n.endFault(node)
		if node.cmd != nil && node.in("Z") {
			n.kill(name) // which fails the run
		}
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
	environment, err := n.site.environment(name)
	if err != nil {
		return err
	}
	args := []string{roleOf(name), "--credentials", n.site.credentials(name), "--data", n.data(name), "--source-ip", node.source}
	cmd := exec.Command(n.site.installed(), append(args, node.flags...)...)
	cmd.Stderr, cmd.Env = log, environment
	if roleOf(name) == "coordinator" {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1") // so that the flood overloads it
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	node.cmd = cmd
	return nil
}

// kill signals all the nodes before it waits for any.
func (n *nodes) kill(names ...string) {
	ended := map[string]bool{}
	for _, name := range names {
		if node := n.byName[name]; node.cmd != nil {
			ended[name] = node.in("Z")
			n.fail(node.cmd.Process.Kill())
		}
	}
	for _, name := range names {
		node := n.byName[name]
		if node.cmd == nil {
			continue
		}
		_ = node.cmd.Wait() // the state below says how it ended
		if ended[name] || node.cmd.ProcessState.Exited() {
			n.fail(fmt.Errorf("%s had already ended: %v", name, node.cmd.ProcessState))
		}
		n.endFault(node)
		node.cmd, node.fault = nil, fault{Node: name, Kind: killed, From: now()}
	}
}

// dump ends the nodes that run, and has each write its goroutines to its log.
func (n *nodes) dump() {
	for _, node := range n.byName {
		if node.cmd != nil {
			_, _ = node.cmd.Process.Signal(syscall.SIGQUIT), node.cmd.Wait()
			node.cmd = nil
		}
	}
}

// stop ends a node gracefully.
func (n *nodes) stop(name string) {
	node := n.byName[name]
	n.fail(errors.Join(node.cmd.Process.Signal(syscall.SIGTERM), node.cmd.Wait()))
	node.cmd, node.fault = nil, fault{Node: name, Kind: killed, From: now()}
}

// pause returns once the kernel has stopped the nodes.
func (n *nodes) pause(names ...string) {
	for _, name := range names {
		node := n.byName[name]
		if node.cmd == nil {
			continue
		}
		n.fail(node.cmd.Process.Signal(syscall.SIGSTOP))
		for !node.in("TZ") {
			time.Sleep(time.Millisecond)
		}
		node.fault = fault{Node: name, Kind: paused, From: now()}
	}
}

package cluster

import (
	"context"
	"net/netip"
	"sync"

	"regioncheck/lab/run/scenario"
)

// A cut is a fault of the network at one node.
type cut struct {
	action scenario.Action
	node   string
}

// cuts knows which nodes can reach which.
type cuts struct {
	mu      sync.Mutex
	count   map[cut]int
	changed chan struct{}
}

func newCuts() *cuts { return &cuts{count: map[cut]int{}, changed: make(chan struct{})} }

// add counts one more cut, or with a step of -1 one fewer. It reports whether provers now fail to reach the node.
func (c *cuts) add(action scenario.Action, node string, step int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count[cut{action, node}] += step
	close(c.changed)
	c.changed = make(chan struct{})
	return c.has(scenario.Cut, node) || c.has(scenario.BlockProbes, node)
}

func (c *cuts) has(action scenario.Action, node string) bool { return c.count[cut{action, node}] > 0 }

// shuns reports whether a fault of one node keeps it from the other.
func (c *cuts) shuns(n, other Node) bool {
	return c.has(scenario.Cut, n.Name) || c.has(scenario.CutWithZone, n.Name) && other.Zone != n.Zone ||
		c.has(scenario.CutFromCoordinators, n.Name) && other.Role == scenario.Coordinator
}

// open reports whether a caller reaches a node's listed ports, and returns a channel that closes when that may change.
// A caller that is no node is the zero Node.
func (c *cuts) open(caller, node Node) (bool, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.shuns(caller, node) && !c.shuns(node, caller) && !c.has(scenario.BlockProbes, node.Name), c.changed
}

// pass waits until the way is open, and is false if ctx ends first.
func (c *cuts) pass(ctx context.Context, caller, node Node) bool {
	for {
		open, changed := c.open(caller, node)
		if open {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// nodeAt returns the node with that address, or the zero Node.
func (c *Cluster) nodeAt(ip netip.Addr) Node { return c.byAddress[ip.Unmap()] }

func (c *Cluster) cut(action scenario.Action, node string, step int) {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	fromProvers := c.cuts.add(action, node, step)
	if n, _ := c.config.Layout.Find(node); n.Role == scenario.Verifier && c.config.CutUDP != nil {
		c.config.CutUDP(node, fromProvers)
	}
}

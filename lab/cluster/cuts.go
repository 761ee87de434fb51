package cluster

import "regioncheck/lab/run/scenario"

// A cut is a fault of the network at one node.
type cut struct {
	action scenario.Action
	node   string
}

// cuts knows which nodes can reach which. It counts the faults, which may overlap.
type cuts map[cut]int

func (c cuts) has(action scenario.Action, node string) bool { return c[cut{action, node}] > 0 }

// shuns reports whether a fault of one node keeps it from the other.
func (c cuts) shuns(n, other Node) bool {
	return c.has(scenario.Cut, n.Name) || c.has(scenario.CutWithZone, n.Name) && other.Zone != n.Zone ||
		c.has(scenario.CutFromCoordinators, n.Name) && other.Role == scenario.Coordinator
}

// open reports whether a caller reaches a node's listed ports. A caller that is no node has no role.
func (c cuts) open(caller, node Node) bool {
	return len(c) == 0 || !c.shuns(caller, node) && !c.shuns(node, caller) && !c.has(scenario.BlockProbes, node.Name)
}

// add counts one more cut, or with a step of -1 one fewer.
func (c cuts) add(action scenario.Action, node string, step int) {
	key := cut{action, node}
	c[key] += step
	if c[key] == 0 {
		delete(c, key)
	}
}

// cut begins a cut, or with a step of -1 heals it.
func (c *Cluster) cut(action scenario.Action, node string, step int) {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	c.cuts.add(action, node, step)
	c.tellProxies(&proxyOrder{Fault: &linkFault{Action: action, Node: node, Step: step}})
	c.filterCuts()
	if n, _ := c.config.Layout.Find(node); n.Role == scenario.Verifier && c.config.CutUDP != nil {
		c.config.CutUDP(node, c.cuts.has(scenario.Cut, node) || c.cuts.has(scenario.BlockProbes, node))
	}
}

// SlowLink delays what a node sends to coordinators and replicas, until heal is called. It reports whether the node
// runs here. Like a cut, it must be told to every host, and needs Layout.Allow.
func (c *Cluster) SlowLink(node string, lag scenario.Lag) (here bool, heal func()) {
	tell := func(step int) {
		c.tellProxies(&proxyOrder{Fault: &linkFault{Action: scenario.SlowLink, Node: node, Lag: lag, Step: step}})
	}
	tell(+1)
	return c.member(node) != nil, func() { tell(-1) }
}

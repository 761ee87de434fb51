package cluster

// Proxies stand in front of nodes' ports, to delay and to cut their links. They run in processes of their own.

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
)

// proxiesFor says how many processes of proxies a machine gets. Each wakes 10,000 times a second under load, however
// little it has to do, so a large machine gets few for its size.
func proxiesFor(cores int) int { return max(1, min(cores/4, 2+cores/12)) }

// realTurn is the proxies' turn where zones are real. They are then spread over many hosts, and have little to do but wake.
const realTurn = 500 * time.Microsecond

// Any program that can run a cluster, a test included, can also be one of its proxies' processes.
func init() { link.ServeForwarder(new(proxies).obey) }

type proxyProcess = link.ForwarderProcess[proxyOrder, []time.Duration]

// A proxyOrder has one of its fields set. With none, it asks for the sample of lateness.
type proxyOrder struct {
	Setup *proxySetup
	Fault *linkFault
}

// proxySetup is the first order.
type proxySetup struct {
	Distances  Distances
	LedgerMbit float64
	// Callers has the nodes by the address that their traffic comes from.
	Callers map[netip.Addr]Node
	Ports   []proxiedPort
}

// A proxiedPort is a public port of a node, or its door.
type proxiedPort struct {
	Node        Node
	Offset      int
	Front, Back netip.AddrPort
}

// proxies is the state of one such process.
type proxies struct{ network *network }

func (p *proxies) obey(f *link.Forwarder, order *proxyOrder) (late []time.Duration, err error) {
	switch {
	case order.Setup != nil:
		err = p.setUp(f, order.Setup)
	case order.Fault != nil:
		p.network.apply(*order.Fault)
		f.CutsChanged()
	default:
		late = f.TakeLateness()
	}
	return late, err
}

func (p *proxies) setUp(f *link.Forwarder, setup *proxySetup) error {
	p.network = newNetwork(setup.Distances, setup.LedgerMbit)
	if setup.Distances.Real {
		f.Turn = realTurn
	}
	for _, port := range setup.Ports {
		routeFrom := func(caller netip.Addr) link.Route {
			if backend := port.Offset - PortsPerNode; backend >= 0 {
				return p.network.route(Node{Name: BackendName(backend)}, port.Node)
			}
			return p.network.route(setup.Callers[caller], port.Node)
		}
		udp := port.Node.Role == scenario.Verifier && port.Offset == portService
		if err := f.Serve(link.Port{Front: port.Front, Back: port.Back, UDP: udp, RouteFrom: routeFrom}); err != nil {
			return fmt.Errorf("the proxy of %s: %w", port.Node.Name, err)
		}
	}
	return nil
}

// startProxies deals out the ports, so that each process gets its share of each kind.
func (c *Cluster) startProxies() error {
	ports := c.proxiedPorts()
	slices.SortStableFunc(ports, func(a, b proxiedPort) int { return cmp.Or(cmp.Compare(a.Node.Role, b.Node.Role), a.Offset-b.Offset) })
	shares := make([][]proxiedPort, proxiesFor(runtime.NumCPU()))
	if c.config.Distances.Real {
		shares = shares[:max(1, len(shares)/2)]
	}
	for i, port := range ports {
		share := i % len(shares)
		if port.Node.Role == scenario.Replica && c.config.LedgerMbit > 0 {
			share = 0 // They have one link.
		}
		shares[share] = append(shares[share], port)
	}
	for _, share := range slices.DeleteFunc(shares, func(share []proxiedPort) bool { return len(share) == 0 }) {
		if err := c.startProxy(share); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startProxy(ports []proxiedPort) error {
	p, err := link.StartForwarder[proxyOrder, []time.Duration]()
	if err != nil {
		return err
	}
	c.proxies = append(c.proxies, p)
	setup := &proxySetup{Distances: c.config.Distances, LedgerMbit: c.config.LedgerMbit, Callers: c.callers(), Ports: ports}
	if _, err := p.Do(&proxyOrder{Setup: setup}); err != nil || c.proxyCPUs == nil {
		return err
	}
	return Pin(p.PID(), c.proxyCPUs)
}

// proxiedPorts lists what this host's proxies serve.
func (c *Cluster) proxiedPorts() (ports []proxiedPort) {
	for _, m := range c.members {
		front, back := netip.IPv4Unspecified(), localhost
		if ip, ok := m.loopback(); ok {
			front, back = ip, ip
		}
		add := func(offset, own int) {
			ports = append(ports, proxiedPort{m.Node, offset, m.at(front, offset), m.at(back, own)})
		}
		for _, offset := range []int{portService, portSecond} {
			if m.behindProxy(offset) {
				add(offset, m.own(offset))
			}
		}
		for backend := range m.Backends {
			add(PortsPerNode+backend, m.own(portService))
		}
	}
	for _, n := range c.config.Layout {
		if n.Door.IsValid() && len(c.members) > len(c.membersOf(scenario.Replica)) {
			ports = append(ports, proxiedPort{n, portSecond, n.Door, n.at(c.addresses[n.Name], portSecond)})
		}
	}
	return ports
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

func (n Node) at(ip netip.Addr, offset int) netip.AddrPort {
	return netip.AddrPortFrom(ip, uint16(n.Port+offset))
}

// callers returns the nodes by the address that their traffic comes from.
func (c *Cluster) callers() map[netip.Addr]Node {
	callers := map[netip.Addr]Node{}
	for _, n := range c.config.Layout {
		switch address := c.addresses[n.Name]; {
		case n.Source.IsValid():
			callers[n.Source] = n
		case callers[address].Role != scenario.Coordinator: // On a shared host, it is the one that calls most nodes.
			callers[address] = n
		}
	}
	for _, m := range c.membersOf(scenario.Coordinator) {
		if m.Door.IsValid() {
			callers[localhost] = m.Node // at the other coordinators' doors
		}
	}
	return callers
}

// tellProxies returns once all have obeyed. A process that has gone is reported by Stop.
func (c *Cluster) tellProxies(order *proxyOrder) (late []time.Duration) {
	for _, p := range c.proxies {
		theirs, _ := p.Do(order)
		late = append(late, theirs...)
	}
	return late
}

// TakeLateness returns a sample of how much later than due the proxies passed things on, since it was last called.
func (c *Cluster) TakeLateness() []time.Duration { return c.tellProxies(&proxyOrder{}) }

// ProxyPIDs returns the ids of the proxies' processes.
func (c *Cluster) ProxyPIDs() (pids []int) {
	for _, p := range c.proxies {
		pids = append(pids, p.PID())
	}
	return pids
}

func (c *Cluster) stopProxies() (err error) {
	for _, p := range c.proxies {
		err = errors.Join(err, p.Close())
	}
	return err
}

package cluster

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// DefaultPort is the first port that a host's nodes use. It is below every system's range for outgoing connections.
const DefaultPort = 11400

// A node's ports, as offsets from its first.
const (
	portService = iota // a verifier's UDP, a coordinator's API, a replica's only port
	portSecond         // a verifier's WebSocket, a coordinator's heartbeats
	portHidden         // where the node really listens for portService, if it is proxied
	_                  // the same for portSecond
	portOps            // metrics, readiness and profiles
	// PortsPerNode is how many ports each node takes on its host. A coordinator has one more for each of its Backends.
	PortsPerNode
)

// Node says where one node runs.
type Node struct {
	Name string        `json:"name"`
	Role scenario.Role `json:"role"`
	// Host is the name or address that other nodes know it by.
	Host string `json:"host"`
	Port int    `json:"port"`
	// Proxied says that a proxy has the node's public ports, and passes traffic on.
	Proxied bool `json:"proxied,omitzero"`
	// Slowable says that the lab can slow its disk, which costs each sync a little.
	Slowable bool `json:"slowable,omitzero"`
	// Lagging says that the lab can slow its links.
	Lagging bool   `json:"lagging,omitzero"`
	Zone    string `json:"zone,omitzero"`
	// CallsProxied says that a proxy has a verifier's listed UDP port, so that roll calls meet the same distance and faults as its streams.
	CallsProxied bool `json:"calls_proxied,omitzero"`
	// Backends is for how many tenants' backends a coordinator has a port, by which a proxy knows their distance.
	Backends int `json:"backends,omitzero"`
	// Source is a loopback address that tells a placed verifier from the others on its host.
	Source netip.Addr `json:"source,omitzero"`
	// Door, if set, is listed for a coordinator's heartbeats in place of its own port. It is a loopback address, at which
	// each host has a proxy, since a Source is known only on its own machine.
	Door netip.AddrPort `json:"door,omitzero"`
	// Cores is how many a verifier is told of where it shares them with many others. It defaults to 1.
	Cores int `json:"cores,omitzero"`
}

// Layout lists every node of a cluster.
type Layout []Node

// NewLayout returns the nodes of a cluster, not yet placed on hosts.
func NewLayout(verifiers []world.Verifier, coordinators, replicas int) Layout {
	var layout Layout
	for n := range replicas {
		layout = append(layout, Node{Name: scenario.NodeName(scenario.Replica, n+1), Role: scenario.Replica})
	}
	for n := range coordinators {
		layout = append(layout, Node{Name: scenario.NodeName(scenario.Coordinator, n+1), Role: scenario.Coordinator})
	}
	for _, v := range verifiers {
		layout = append(layout, Node{Name: v.ID, Role: scenario.Verifier})
	}
	return layout
}

// Of returns the nodes that have a role.
func (l Layout) Of(role scenario.Role) Layout {
	return slices.DeleteFunc(slices.Clone(l), func(n Node) bool { return n.Role != role })
}

// Find returns the node with that name.
func (l Layout) Find(name string) (Node, bool) {
	if i := slices.IndexFunc(l, func(n Node) bool { return n.Name == name }); i >= 0 {
		return l[i], true
	}
	return Node{}, false
}

// Resolve returns each node's IPv4 address, by its name.
func (l Layout) Resolve() (map[string]netip.Addr, error) {
	addresses := make(map[string]netip.Addr, len(l))
	for _, n := range l {
		found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip4", n.Host)
		if err != nil {
			return nil, fmt.Errorf("the host of %s: %w", n.Name, err)
		}
		addresses[n.Name] = found[0].Unmap()
	}
	return addresses, nil
}

// Fleet returns the link's view of the layout's verifiers, which really are where sites says.
func (l Layout) Fleet(sites []world.Verifier) (*link.Fleet, error) {
	addresses, err := l.Resolve()
	if err != nil {
		return nil, err
	}
	verifiers := make([]link.Verifier, len(sites))
	for i, site := range sites {
		n, _ := l.Find(site.ID)
		udp := netip.AddrPortFrom(addresses[n.Name], uint16(n.Port+n.own(portService)))
		verifiers[i] = link.Verifier{ID: site.ID, Metro: site.Metro, Position: site.Position, ErrorKm: site.ErrorKm, UDP: udp}
	}
	return link.NewFleet(verifiers), nil
}

// Names returns the nodes' names, in order.
func (l Layout) Names() []string { return l.each(func(n Node) string { return n.Name }) }

// URLs returns the coordinators' URLs.
func (l Layout) URLs() []string {
	return l.Of(scenario.Coordinator).each(func(n Node) string { return "https://" + n.Address() })
}

func (l Layout) each(text func(Node) string) []string {
	texts := make([]string, len(l))
	for i, n := range l {
		texts[i] = text(n)
	}
	return texts
}

// AllowCuts puts a proxy in front of every node that one of this role talks to. Other nodes go
// without, since a proxy costs time.
func (l Layout) AllowCuts(role scenario.Role) {
	for i, n := range l {
		if n.Role == scenario.Replica && role != scenario.Verifier || n.Role == scenario.Coordinator && role != scenario.Replica {
			l[i].Proxied = true
		}
		if n.Role == scenario.Verifier && role != scenario.Replica {
			l[i].CallsProxied = true
		}
	}
}

// Allow prepares the nodes for a fault of one with that role.
func (l Layout) Allow(action scenario.Action, role scenario.Role) {
	if action.Cuts() && action != scenario.BlockProbes {
		l.AllowCuts(role)
	}
	if action == scenario.SlowLink {
		l.AllowCuts(scenario.Replica)
	}
	for i := range l {
		if n := &l[i]; n.Role == role {
			n.Proxied, n.Slowable = n.Proxied || action == scenario.BlockProbes, n.Slowable || action == scenario.SlowDisk
			n.Lagging = n.Lagging || action == scenario.SlowLink
		}
	}
}

// Deal puts the coordinators in the zones in turn, and the replicas too. Proxies add the delays, which for zones on the
// map include those to verifiers and to that many backends.
func (l Layout) Deal(zones scenario.Zones, backends int) {
	dealt := map[scenario.Role]int{}
	for i := range l {
		n := &l[i]
		if n.Role == scenario.Verifier {
			n.CallsProxied = n.CallsProxied || zones.OnMap() || len(zones) > 1
			continue
		}
		n.Zone = zones.Of(dealt[n.Role])
		dealt[n.Role]++
		n.Proxied = n.Proxied || len(zones) > 1
		if n.Role == scenario.Coordinator && zones.OnMap() {
			n.Proxied = true
			n.Backends = backends
		}
	}
}

// ShareHosts lets proxies tell apart the placed verifiers that share a host. Doors get that port, which no host may use otherwise.
func (l Layout) ShareHosts(doorPort int) {
	for i := range l {
		n, own := &l[i], netip.AddrFrom4([4]byte{127, 255, byte(i >> 8), byte(i)}) // No Block has it.
		_, oneMachine := n.loopback()
		if n.Role == scenario.Verifier {
			n.Source = own
		} else if n.Role == scenario.Coordinator && !oneMachine {
			n.Door = netip.AddrPortFrom(own, uint16(doorPort))
		}
	}
}

// Ports is how many ports the node takes on its host.
func (n Node) Ports() int { return PortsPerNode + n.Backends }

// BackendURLs returns the coordinators' URLs for the nth backend that Deal was told of, counting from 0.
func (l Layout) BackendURLs(backend int) []string {
	return l.Of(scenario.Coordinator).each(func(n Node) string { return "https://" + n.public(PortsPerNode+backend) })
}

// behindProxy reports whether a proxy on the node's own host has one of its public ports.
func (n Node) behindProxy(offset int) bool {
	if offset == portService {
		return n.Proxied || n.CallsProxied
	}
	return n.Proxied && n.Role != scenario.Replica && !n.Door.IsValid()
}

// own is the offset of the port on which the node's own process gets a public port's traffic.
func (n Node) own(offset int) int {
	if n.behindProxy(offset) {
		return offset + portHidden
	}
	return offset
}

// heartbeats is where verifiers are told to reach a coordinator.
func (n Node) heartbeats() string {
	if n.Door.IsValid() {
		return n.Door.String()
	}
	return n.public(portSecond)
}

// SourceIP returns the address that the node's connections come from, unless that is left to the kernel.
func (n Node) SourceIP() (netip.Addr, bool) {
	if n.Source.IsValid() {
		return n.Source, true
	}
	return n.loopback()
}

// Address is where others reach the node's main service.
func (n Node) Address() string { return n.public(portService) }

func (n Node) public(offset int) string { return net.JoinHostPort(n.Host, strconv.Itoa(n.Port+offset)) }

// StationPort is a TCP port that is free on a verifier's host, since the verifier takes that number for UDP only.
func (n Node) StationPort() int { return n.Port + portHidden }

// loopback returns the node's address if it is a loopback one. The node then keeps to it, so that many can share a
// machine and still be told apart.
func (n Node) loopback() (netip.Addr, bool) {
	ip, err := netip.ParseAddr(n.Host)
	return ip, err == nil && ip.IsLoopback()
}

// front is the address to listen on for what is sent to a public port.
func (n Node) front(offset int) string { return ListenAddress(n.Host, n.Port+offset) }

// private is an address that only this machine reaches.
func (n Node) private(offset int) string {
	if _, ok := n.loopback(); ok {
		return n.public(offset)
	}
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(n.Port+offset))
}

// listen is where the node's own process listens for a public port's traffic.
func (n Node) listen(offset int) string {
	if n.behindProxy(offset) && n.Role != scenario.Verifier { // The link reaches a verifier from other hosts too.
		return n.private(n.own(offset))
	}
	return n.front(n.own(offset))
}

// ListenAddress is what a host listens on to be reached at that port. A real host listens on all its addresses,
// because it may not own the one that its name stands for elsewhere.
func ListenAddress(host string, port int) string {
	if _, ok := (Node{Host: host}).loopback(); !ok {
		host = ""
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

package link

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// flowLife is how long, on a map that is not slowed, a NAT remembers a socket that has gone quiet.
const flowLife = 10 * time.Second

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// nat relays UDP between unmodified programs on this machine and verifiers. A program sends to a verifier's gate, and
// the verifier hears from a socket that stands for the program's. The line's thread owns it.
type nat struct {
	line *line
	rng  *rand.Rand
	// locate returns the links of the program at an address, and the verifier that it is, if any.
	locate func(netip.Addr) (path *Path, self *member)
	gates  map[netip.AddrPort]*gate // by the verifier's real address
	all    []*gate
	flows  map[netip.AddrPort]*flow // by the program's address
}

type gate struct {
	index  int
	to     *member
	actual netip.AddrPort
	socket *socket
}

// flow is one socket of one program.
type flow struct {
	nat     *nat
	path    *Path
	self    *member
	program netip.AddrPort
	socket  *socket
	expires Time
}

// A parcel's tag is its gate's index times ways, plus its way.
const (
	outward = iota
	inward
	expiry
	ways
)

func newNAT(l *line, seed uint64, locate func(netip.Addr) (*Path, *member)) *nat {
	return &nat{
		line: l, rng: rand.New(rand.NewPCG(seed, 0)), locate: locate,
		gates: map[netip.AddrPort]*gate{}, flows: map[netip.AddrPort]*flow{},
	}
}

// open returns the address of a verifier's gate. It may be called from any goroutine.
func (n *nat) open(to *member, actual netip.AddrPort) (addr netip.AddrPort, err error) {
	err = n.line.call(func() (err error) {
		g := n.gates[actual]
		if g == nil {
			g = &gate{index: len(n.all), to: to, actual: actual}
			g.socket, err = n.line.listen(netip.AddrPortFrom(localhost, 0), func(packet []byte, from netip.AddrPort, arrived Time) {
				if f := n.flowOf(from, actual); f != nil {
					f.carry(g, outward, packet, arrived)
				}
			})
			if err != nil {
				return err
			}
			n.gates[actual], n.all = g, append(n.all, g)
		}
		addr = g.socket.addr
		return nil
	})
	return addr, err
}

// flowOf returns nil, and so loses the packet, if its sender has no position or no socket is left.
func (n *nat) flowOf(program, to netip.AddrPort) *flow {
	if f := n.flows[program]; f != nil {
		return f
	}
	f := &flow{nat: n, program: program}
	if f.path, f.self = n.locate(program.Addr()); f.path == nil {
		return nil
	}
	var err error
	if f.socket, err = n.line.listen(netip.AddrPortFrom(sourceFor(program.Addr(), to.Addr()), 0), f.receive); err != nil {
		return nil
	}
	n.flows[program] = f
	n.line.holdRelaxed(Now()+flowLife, f, expiry, nil)
	return f
}

// sourceFor lets a verifier see the program's own IP address, unless that is one that cannot reach it.
func sourceFor(program, verifier netip.Addr) netip.Addr {
	if program.IsLoopback() && !verifier.IsLoopback() {
		return netip.IPv4Unspecified()
	}
	return program
}

func (f *flow) receive(packet []byte, from netip.AddrPort, arrived Time) {
	if g := f.nat.gates[from]; g != nil {
		f.carry(g, inward, packet, arrived)
	}
}

func (f *flow) carry(g *gate, way int, packet []byte, arrived Time) {
	if f.isCut(g) || f.path.loses(f.nat.rng) {
		return
	}
	due := arrived + f.path.oneWay(g.to)
	if way == inward {
		due += f.path.Jitter(f.nat.rng)
	}
	f.expires = max(f.expires, due+time.Duration(float64(flowLife)*max(f.path.Slow, 1)))
	f.nat.line.hold(due, f, g.index*ways+way, packet)
}

func (f *flow) isCut(g *gate) bool { return g.to.cut.Load() || f.self != nil && f.self.cut.Load() }

func (f *flow) deliver(tag int, data []byte, due Time) {
	switch g, way := f.nat.all[tag/ways], tag%ways; {
	case way == expiry && due < f.expires:
		f.nat.line.holdRelaxed(f.expires, f, expiry, nil)
	case way == expiry:
		delete(f.nat.flows, f.program)
		f.socket.close()
	case f.isCut(g):
	case way == outward:
		f.socket.send(data, g.actual)
	default:
		g.socket.send(data, f.program)
	}
}

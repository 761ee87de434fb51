package ledgertest

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/sockets"
)

const relayBuffer = 32 << 10

// A network relays every connection to a node, so that it can hold bytes back.
// It knows a connection from a node by its source address.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	frozen  map[netip.Addr]bool
	// hidden nodes are frozen for clients only, and isolated ones for other nodes only.
	hidden, isolated map[netip.Addr]bool
	// deaf nodes get nothing from clients, which still hear them.
	deaf map[netip.Addr]bool
	// parted pairs of nodes are frozen for each other. diverted gives the door to which a source is led in place of another.
	parted   map[[2]netip.Addr]bool
	diverted map[[2]netip.Addr]*door
	delays   map[netip.Addr]time.Duration
	links    map[netip.Addr]*rate.Limiter // of what a node sends, if that is capped
	drops    map[netip.Addr]int           // how often each node's connections were dropped
}

func newNetwork() *network {
	n := &network{frozen: map[netip.Addr]bool{}, hidden: map[netip.Addr]bool{}, delays: map[netip.Addr]time.Duration{}, drops: map[netip.Addr]int{}}
	n.isolated, n.links = map[netip.Addr]bool{}, map[netip.Addr]*rate.Limiter{}
	n.parted, n.diverted = map[[2]netip.Addr]bool{}, map[[2]netip.Addr]*door{}
	n.deaf = map[netip.Addr]bool{}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// A door is a node's fixed address, in front of whichever port it now listens on.
type door struct {
	network  *network
	ip       netip.Addr
	listener net.Listener
	target   atomic.Pointer[string]
}

// newDoor gives the node with the given number its own loopback address.
func (n *network) newDoor(tb testing.TB, number int) *door {
	tb.Helper()
	ip := netip.AddrFrom4([4]byte{127, 0, 1, byte(number)})
	listener, err := sockets.Default.Listen(tb.Context(), "tcp", netip.AddrPortFrom(ip, 0).String())
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = listener.Close() })
	d := &door{network: n, ip: ip, listener: listener}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go d.relay(conn)
		}
	}()
	return d
}

func (d *door) addr() string { return d.listener.Addr().String() }

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	n.changed.Broadcast()
}

func (n *network) freeze(d *door, frozen bool) { n.change(func() { n.frozen[d.ip] = frozen }) }

// drop ends a node's connections, and loses what was held back on them.
func (n *network) drop(d *door) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.drops[d.ip]++
}

// awaitThaw returns a number that changes when the connections of either are dropped. The first is a node.
func (n *network) awaitThaw(a, b netip.Addr) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if delay := n.delays[a] + n.delays[b]; delay > 0 {
		n.mu.Unlock()
		time.Sleep(delay)
		n.mu.Lock()
	}
	for client := b.As4()[2] == 0; n.frozen[a] || n.frozen[b] || n.parted[[2]netip.Addr{a, b}] || client && n.hidden[a] || !client && (n.isolated[a] || n.isolated[b]); {
		n.changed.Wait()
	}
	return n.drops[a] + n.drops[b]
}

// awaitHearing holds back what a client sends to a deaf node.
func (n *network) awaitHearing(node, sender netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.deaf[node] && sender.As4()[2] == 0 {
		n.changed.Wait()
	}
}

// cross waits for room on the sender's link.
func (n *network) cross(sender netip.Addr, bytes int) {
	n.mu.Lock()
	link := n.links[sender]
	n.mu.Unlock()
	if link != nil {
		time.Sleep(link.ReserveN(time.Now(), bytes).Delay())
	}
}

func (d *door) relay(outer net.Conn) {
	defer outer.Close()
	source := outer.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	d.network.change(func() { d = cmp.Or(d.network.diverted[[2]netip.Addr{source, d.ip}], d) })
	target := d.target.Load()
	if target == nil {
		return
	}
	inner, err := sockets.Default.Dial(context.Background(), netip.Addr{}, "tcp", *target)
	if err != nil {
		return
	}
	defer inner.Close()
	drops := d.network.awaitThaw(d.ip, source)
	pipe := func(to, from net.Conn, sender netip.Addr) {
		defer to.Close()
		for buffer := make([]byte, relayBuffer); ; {
			size, err := from.Read(buffer)
			d.network.cross(sender, size)
			d.network.awaitHearing(d.ip, sender)
			if d.network.awaitThaw(d.ip, source) != drops || err != nil {
				return
			}
			if _, err := to.Write(buffer[:size]); err != nil {
				return
			}
		}
	}
	go pipe(inner, outer, source)
	pipe(outer, inner, d.ip)
}

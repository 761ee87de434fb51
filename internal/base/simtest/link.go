package simtest

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// A link with a Rate holds so much before it is full. It then drops datagrams, and writers to streams wait.
	linkQueue = 250 * time.Millisecond
	// resend is what a loss costs a stream.
	resend = 200 * time.Millisecond
)

// A Link is one direction between two IP addresses. The zero Link is as in a data centre: 100 to 300 µs, and never full.
type Link struct {
	Delay time.Duration
	// Rate is in bytes a second, or 0 for no limit. A writer that waits for room must hold no mutex that others want.
	Rate int
	// StreamRate is the same for each connection by itself, as its window would set it.
	StreamRate int
	// Loss is the share of datagrams that is lost, and of a stream's writes that must be sent again. 1 cuts the link,
	// and closes no connection.
	Loss float64
	// NoUDP loses every datagram.
	NoUDP bool
}

type route struct{ from, to netip.Addr }

// Shape sets the links from now on. The function must not call the network. Traffic within one address has no link.
func (n *Network) Shape(links func(from, to netip.Addr) Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links = links
}

// Seed fixes the draws of delays and losses. A run can still differ from the last, since Go's scheduler takes no seed.
func (n *Network) Seed(seed uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.random = rand.New(rand.NewPCG(seed, 0))
}

// The rest needs mu.

func (n *Network) link(r route) Link {
	if n.links == nil || r.from == r.to {
		return Link{}
	}
	return n.links(r.from, r.to)
}

func (n *Network) loses(r route) bool { return n.random.Float64() < n.link(r).Loss }

// overflow is how long it is until the link has room.
func (n *Network) overflow(r route) time.Duration {
	return max(0, time.Until(n.busyUntil[r].Add(-linkQueue)))
}

// carry puts bytes on a link, and returns when they arrive.
func (n *Network) carry(r route, bytes int) time.Time {
	link, leaves := n.link(r), time.Now()
	if link.Rate > 0 {
		if n.busyUntil[r].After(leaves) {
			leaves = n.busyUntil[r]
		}
		leaves = leaves.Add(time.Duration(bytes) * time.Second / time.Duration(link.Rate))
		n.busyUntil[r] = leaves
	}
	// The delay varies, so that the order of events does.
	const least, spread = 100 * time.Microsecond, 200 * time.Microsecond
	return leaves.Add(link.Delay + least + time.Duration(n.random.Int64N(int64(spread))))
}

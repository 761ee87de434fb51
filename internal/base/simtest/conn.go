package simtest

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// A conn is one end of a connection. A write waits only for a full link, and never for the reader: callers hold a mutex
// while they write, and a second one that wanted it would stop time. So a test of a peer that does not read needs real sockets.
type conn struct {
	network       *Network
	peer          *conn
	local, remote netip.AddrPort

	changed *sync.Cond
	// segments are on their way to this end. They are read in order, and none before it has arrived.
	segments                    []segment
	readDeadline, writeDeadline time.Time
	closed                      bool
	// busyUntil is when its link's StreamRate lets it write again.
	busyUntil time.Time
}

// A segment with no data ends the stream.
type segment struct {
	data    []byte
	arrives time.Time
}

func (n *Network) connect(from, to netip.AddrPort) (near, far *conn) {
	near = &conn{network: n, local: from, remote: to, changed: sync.NewCond(&n.mu)}
	far = &conn{network: n, local: to, remote: from, changed: sync.NewCond(&n.mu)}
	near.peer, far.peer = far, near
	return near, far
}

func (c *conn) outward() route { return route{c.local.Addr(), c.remote.Addr()} }

func (c *conn) Read(b []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case passed(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(c.segments) == 0:
			c.network.await(c.changed, c.readDeadline)
		case !c.firstHasArrived():
			c.network.await(c.changed, c.readDeadline, c.segments[0].arrives)
		case c.segments[0].data == nil:
			return 0, io.EOF
		default:
			return c.take(b), nil
		}
	}
}

// firstHasArrived has the first segment sent again if it is lost.
func (c *conn) firstHasArrived() bool {
	first := &c.segments[0]
	if passed(first.arrives) && c.network.loses(c.peer.outward()) {
		first.arrives = time.Now().Add(resend)
	}
	return passed(first.arrives)
}

// take reads the first segment, and as TCP does, those after it that have arrived too.
func (c *conn) take(b []byte) (n int) {
	for more := true; more; {
		first := &c.segments[0]
		copied := copy(b[n:], first.data)
		n += copied
		first.data = first.data[copied:]
		if len(first.data) == 0 {
			c.segments = c.segments[1:]
		}
		more = n < len(b) && len(c.segments) > 0 && c.segments[0].data != nil && c.firstHasArrived()
	}
	return n
}

func (c *conn) Write(b []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for {
		switch full := max(c.network.overflow(c.outward()), time.Until(c.busyUntil)); {
		case c.closed:
			return 0, net.ErrClosed
		case c.peer.closed && c.network.link(c.peer.outward()).Loss < 1:
			return 0, syscall.EPIPE
		case passed(c.writeDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(b) == 0:
			return 0, nil
		case full > 0:
			c.network.await(c.changed, c.writeDeadline, time.Now().Add(full))
		default:
			if rate := c.network.link(c.outward()).StreamRate; rate > 0 {
				c.busyUntil = time.Now().Add(time.Duration(len(b)) * time.Second / time.Duration(rate))
			}
			c.send(bytes.Clone(b))
			return len(b), nil
		}
	}
}

func (c *conn) send(data []byte) {
	c.peer.segments = append(c.peer.segments, segment{data, c.network.carry(c.outward(), len(data))})
	if len(c.peer.segments) == 1 {
		c.peer.changed.Broadcast()
	}
}

func (c *conn) Close() error {
	c.network.change(c.changed, func() {
		c.closed = true
		c.send(nil)
	})
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.network.change(c.changed, func() { c.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.network.change(c.changed, func() { c.writeDeadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // never fails
	return c.SetWriteDeadline(t)
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

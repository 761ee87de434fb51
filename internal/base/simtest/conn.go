package simtest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// delay is how long a write takes to arrive. It varies, so that the order of events does.
func delay() time.Duration { return 100*time.Microsecond + rand.N(200*time.Microsecond) }

// A conn is one end of a connection. Write never waits: callers hold a mutex while they write, and a second one that
// waited for it would stop time. So a test of a full socket needs a real one.
type conn struct {
	in, out       *pipe
	local, remote netip.AddrPort
}

// A pipe carries one direction of a connection. Segments are read in order, and none before it has arrived.
type pipe struct {
	mu       sync.Mutex
	changed  *sync.Cond
	segments []segment
	deadline time.Time // of reads
	// ended says that the writer has closed, and abandoned that the reader has.
	ended, abandoned bool
}

// A segment with no data ends the stream.
type segment struct {
	data    []byte
	arrives time.Time
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed = sync.NewCond(&p.mu)
	return p
}

func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changed.Broadcast()
}

func (p *pipe) send(data []byte) {
	p.segments = append(p.segments, segment{data, time.Now().Add(delay())})
}

// take moves what has arrived into b.
func (p *pipe) take(b []byte) (n int, err error) {
	for n < len(b) && len(p.segments) > 0 && !time.Now().Before(p.segments[0].arrives) {
		first := &p.segments[0]
		if first.data == nil {
			if n == 0 {
				err = io.EOF
			}
			break
		}
		copied := copy(b[n:], first.data)
		n += copied
		first.data = first.data[copied:]
		if len(first.data) == 0 {
			p.segments = p.segments[1:]
		}
	}
	return n, err
}

// wait returns at a change, an arrival or the deadline.
func (p *pipe) wait() {
	until := p.deadline
	if len(p.segments) > 0 && (until.IsZero() || p.segments[0].arrives.Before(until)) {
		until = p.segments[0].arrives
	}
	if !until.IsZero() {
		defer time.AfterFunc(time.Until(until), func() { p.change(func() {}) }).Stop()
	}
	p.changed.Wait()
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		if p.abandoned {
			return 0, net.ErrClosed
		}
		if !p.deadline.IsZero() && !time.Now().Before(p.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		if n, err := p.take(b); n > 0 || err != nil || len(b) == 0 {
			return n, err
		}
		p.wait()
	}
}

func (c *conn) Write(b []byte) (n int, err error) {
	c.out.change(func() {
		switch {
		case c.out.ended:
			err = net.ErrClosed
		case c.out.abandoned:
			err = syscall.EPIPE
		case len(b) > 0:
			c.out.send(bytes.Clone(b))
			n = len(b)
		}
	})
	return n, err
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.abandoned = true })
	c.out.change(func() {
		c.out.ended = true
		c.out.send(nil)
	})
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.deadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr             { return net.TCPAddrFromAddrPort(c.remote) }

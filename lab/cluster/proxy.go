package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/run/scenario"
)

const (
	// chunksInFlight is how many reads one direction of a connection holds back. It is a link's window.
	chunksInFlight = 4096
	// flowLife is how long a UDP proxy remembers a caller that gets no reply.
	flowLife = 10 * time.Second
)

// A proxy stands in front of one of a node's ports, and adds the delay between zones. A cut is silence, as on a real
// network: nothing is refused or closed, and what TCP sent meanwhile arrives late, when the cut heals.
type proxy struct {
	*Cluster
	node    Node
	backend string
}

func (c *Cluster) startProxies() error {
	var ctx context.Context
	ctx, c.stopProxies = context.WithCancel(context.Background())
	for _, m := range c.members {
		for _, offset := range m.proxiedPorts() {
			p, start := proxy{c, m.Node, m.listen(offset)}, proxy.startTCP
			if m.Role == scenario.Verifier && offset == portService {
				start = proxy.startUDP
			}
			if err := start(p, ctx, m.front(offset)); err != nil {
				return fmt.Errorf("the proxy of %s: %w", m.Name, err)
			}
		}
	}
	return nil
}

// standIn is the address from which to pass on a caller's traffic. On one machine the node sees the caller's own.
func standIn(caller netip.AddrPort) net.IP {
	if ip := caller.Addr().Unmap(); ip.Is4() && ip.IsLoopback() {
		return ip.AsSlice()
	}
	return nil
}

func (p proxy) startTCP(ctx context.Context, front string) error {
	listener, err := net.Listen("tcp", front)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p.proxies.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p.proxies.Go(func() { p.carry(ctx, conn) })
		}
	})
	return nil
}

func (p proxy) carry(ctx context.Context, client net.Conn) {
	defer func() { _ = client.Close() }()
	source := client.RemoteAddr().(*net.TCPAddr).AddrPort()
	caller := p.nodeAt(source.Addr())
	if sleep.For(ctx, 2*p.config.Zones.OneWay(caller.Zone, p.node.Zone)) != nil { // TCP's handshake
		return
	}
	// A real node never hears of a caller that gave up during a cut.
	if open, _ := p.cuts.open(caller, p.node); !open && (!p.cuts.pass(ctx, caller, p.node) || hasLeft(client.(*net.TCPConn))) {
		return
	}
	server, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: standIn(source)}}).DialContext(ctx, "tcp", p.backend)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _, _ = client.Close(), server.Close() })
	pump := func(to, from net.Conn, link *thinLink, delay func() time.Duration) {
		defer cancel()
		for read := delayed(ctx, from, link, delay); ; {
			data, readErr := read()
			// The end of a connection is news too, and waits like the rest.
			if !p.cuts.pass(ctx, caller, p.node) {
				return
			}
			if _, err := to.Write(data); err != nil || readErr != nil {
				return
			}
		}
	}
	var upstream sync.WaitGroup
	upstream.Go(func() { pump(server, client, p.linkTo(p.node), p.oneWay(caller, p.node)) })
	pump(client, server, p.linkTo(caller), p.oneWay(p.node, caller))
	upstream.Wait()
}

// hasLeft reports whether the other end has closed, even if what it sent is still unread.
func hasLeft(conn *net.TCPConn) (left bool) {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		left = ready > 0
	})
	return left
}

// delayed returns a function that gives each read of conn once it has crossed the link, if any, and the delay has passed.
// Reads keep their order, so one that drew a long delay holds up those behind it.
func delayed(ctx context.Context, conn net.Conn, link *thinLink, delay func() time.Duration) func() ([]byte, error) {
	buffer := make([]byte, 32<<10)
	read := func() ([]byte, error) {
		n, err := conn.Read(buffer)
		return buffer[:n], err
	}
	if delay == nil && link == nil {
		return read
	}
	type chunk struct {
		data []byte
		err  error
		due  time.Time
	}
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		for c := (chunk{}); c.err == nil; {
			c.data, c.err = read()
			if c.due = link.send(len(c.data)); delay != nil {
				c.due = c.due.Add(delay())
			}
			select {
			case chunks <- chunk{bytes.Clone(c.data), c.err, c.due}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() ([]byte, error) {
		select {
		case c := <-chunks:
			time.Sleep(time.Until(c.due))
			return c.data, c.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// startUDP serves a verifier's listed port, where coordinators test it. The link's provers go straight to the verifier.
func (p proxy) startUDP(ctx context.Context, front string) error {
	listener, err := net.ListenPacket("udp", front)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var flows sync.Map // a net.Conn to the verifier, by the caller's address
	p.proxies.Go(func() {
		buffer := make([]byte, 1500)
		for n, from, err := listener.ReadFrom(buffer); err == nil; n, from, err = listener.ReadFrom(buffer) {
			source := from.(*net.UDPAddr).AddrPort()
			if open, _ := p.cuts.open(p.nodeAt(source.Addr()), p.node); !open {
				continue
			}
			flow, known := flows.Load(source)
			if !known {
				conn, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: standIn(source)}}).Dial("udp", p.backend)
				if err != nil {
					continue
				}
				flow, _ = flows.LoadOrStore(source, conn)
				go func() {
					defer flows.Delete(source)
					relayReplies(conn, listener, from)
				}()
			}
			_, _ = flow.(net.Conn).Write(buffer[:n])
		}
	})
	return nil
}

func relayReplies(from net.Conn, by net.PacketConn, to net.Addr) {
	defer func() { _ = from.Close() }()
	for buffer := make([]byte, 1500); from.SetReadDeadline(time.Now().Add(flowLife)) == nil; {
		if n, err := from.Read(buffer); err == nil {
			_, _ = by.WriteTo(buffer[:n], to)
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

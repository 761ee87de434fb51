package coordload

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/cluster"
	"regioncheck/lab/load/keys"
	"regioncheck/lab/world"
)

// A fleet is the stand-ins. While it runs it is this process's sockets.Default, which gives their streams their length.
type fleet struct {
	sockets.Network
	all    []*standIn
	byName map[string]*standIn
	trips  map[netip.Addr]time.Duration // by a stand-in's address
	poller int                          // of their UDP sockets

	strained bool

	// looks counts the challenges that were measured, and calls the roll calls that came by datagram.
	looks, calls atomic.Int64

	stop    func()
	running sync.WaitGroup
	closers []func() error
}

// startFleet plays verifiers that have been enrolled. The caller must close it.
func startFleet(ctx context.Context, c *cluster.Cluster, listed []world.Verifier, o *options) (*fleet, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	f := &fleet{Network: sockets.Default, byName: map[string]*standIn{}, trips: map[netip.Addr]time.Duration{}, poller: poller, strained: o.strained}
	f.closers = append(f.closers, func() error { return unix.Close(poller) })
	ctx, f.stop = context.WithCancel(ctx)
	var senders []beat.Config
	for _, v := range listed {
		dir, _ := c.CredentialsDir(v.ID)
		sender, err := f.add(v, dir)
		if err != nil {
			f.close()
			return nil, fmt.Errorf("%s: %w", v.ID, err)
		}
		senders = append(senders, sender)
	}
	sockets.Default = f
	f.running.Go(func() { f.serveDatagrams(ctx) })
	f.running.Go(func() { f.followRates(ctx, o.clusterRate) })
	for _, sender := range senders {
		f.running.Go(func() { beat.Send(ctx, sender) })
		time.Sleep(time.Millisecond) // Real verifiers do not beat in step.
	}
	return f, nil
}

func (f *fleet) close() {
	f.stop()
	f.running.Wait()
	for _, closeOne := range f.closers {
		_ = closeOne() // Nothing is left to send.
	}
	sockets.Default = f.Network
}

// add opens a stand-in's ports, and returns what its heartbeats need.
func (f *fleet) add(listed world.Verifier, dir string) (none beat.Config, _ error) {
	id, state, err := credentials.Load(dir)
	if err != nil {
		return none, err
	}
	const stretch = 1.03
	v := &standIn{
		Verifier: listed, trip: flight(listed.Position, columbus, stretch), run: uint64(mathrand.Uint32()), urgent: make(chan struct{}, 1),
		public: credentials.ReportSigner(state.Secrets[0]).Public(), signer: keys.FromSeed(state.Secrets[0]),
	}
	if f.strained && len(f.all)%laggards == 0 {
		v.trip += lag
	}
	_, _ = rand.Read(v.passKey[:]) // never fails
	v.rollKey = v.passKey.RollKey()
	at := netip.MustParseAddrPort(state.Spec.Address)
	if v.socket, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return none, err
	}
	f.closers = append(f.closers, func() error { return unix.Close(v.socket) })
	err = errors.Join(
		unix.Bind(v.socket, &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}),
		unix.EpollCtl(f.poller, unix.EPOLL_CTL_ADD, v.socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(len(f.all))}),
	)
	if err != nil {
		return none, err
	}
	browsers, err := tls.Listen("tcp", strings.TrimPrefix(state.Spec.WebSocket, "wss://"), id.PublicTLS())
	if err != nil {
		return none, err
	}
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: v}
	f.closers = append(f.closers, server.Close)
	go func() { _ = server.Serve(browsers) }() // It ends when it is closed.
	id.SourceIP = at.Addr()
	f.trips[at.Addr()] = v.trip
	f.byName[v.ID] = v
	f.all = append(f.all, v)
	return beat.Config{Identity: id, Coordinators: state.Cluster.Heartbeats, Status: v.status, Urgent: v.urgent, Log: slog.New(slog.DiscardHandler)}, nil
}

// Dial implements sockets.Network.
func (f *fleet) Dial(ctx context.Context, from netip.Addr, kind, address string) (net.Conn, error) {
	conn, err := f.Network.Dial(ctx, from, kind, address)
	if trip, far := f.trips[from]; far && err == nil {
		return farConn{conn, trip}, nil
	}
	return conn, err
}

// A farConn gets all that it reads a round trip late.
type farConn struct {
	net.Conn
	trip time.Duration
}

func (c farConn) Read(p []byte) (int, error) {
	defer time.Sleep(c.trip)
	return c.Conn.Read(p)
}

// followRates gives each stand-in the part of the cluster's rate that its recent share of the looks would be.
func (f *fleet) followRates(ctx context.Context, clusterRate float64) {
	const memory = 30_000 // looks
	last, rates, lastLooks := make([]uint64, len(f.all)), make([]float64, len(f.all)), int64(0)
	for sleep.For(ctx, beat.Interval) == nil {
		looks := f.looks.Load()
		if looks == lastLooks {
			continue
		}
		fresh := float64(looks - lastLooks)
		weight := min(1, fresh/float64(min(looks, memory)))
		for i, v := range f.all {
			exchanges := v.exchanges.Load()
			rates[i] += weight * (clusterRate*float64(exchanges-last[i])/fresh - rates[i])
			v.bear(rates[i], exchanges-last[i], f.strained)
			last[i] = exchanges
		}
		lastLooks = looks
	}
}

func (f *fleet) describe() string {
	awake, busiest := 0, 0.0
	for _, v := range f.all {
		if v.exchanges.Load() > 0 {
			awake++
		}
		busiest = max(busiest, v.busy())
	}
	return fmt.Sprintf("%d of %d verifiers are in use, and the busiest says that it is %.0f%% full.", awake, len(f.all), 100*busiest)
}

// A datagram is on its way to a stand-in, and its reply on the way back.
type datagram struct {
	to   *standIn
	from *unix.SockaddrInet4
	size int
	data [wire.MaxPacket]byte
}

// serveDatagrams answers roll calls and route tests, each a round trip after it was sent.
func (f *fleet) serveDatagrams(ctx context.Context) {
	underWay := new(wheel[datagram])
	events, out := make([]unix.EpollEvent, len(f.all)), make([]byte, 0, wire.MaxPacket)
	for d := new(datagram); ctx.Err() == nil; pause() {
		ready, _ := unix.EpollWait(f.poller, events, 0) // A signal's -1 counts as none.
		for _, event := range events[:max(ready, 0)] {
			d.to = f.all[event.Fd]
			for d.receive() {
				underWay.add(now()+d.to.trip, *d)
			}
		}
		underWay.drain(now(), func(d *datagram) {
			if reply := f.reply(d, out); reply != nil {
				_ = unix.Sendto(d.to.socket, reply, 0, d.from) // It is lost, as it could be on the way.
			}
		})
	}
}

func (d *datagram) receive() bool {
	size, from, err := unix.Recvfrom(d.to.socket, d.data[:], 0)
	if err == nil {
		d.size, d.from = size, from.(*unix.SockaddrInet4)
	}
	return err == nil
}

func (f *fleet) reply(d *datagram, out []byte) []byte {
	packet := d.data[:d.size]
	call, isCall := wire.ParseRollPacket(packet, wire.KindRollCall)
	if !isCall {
		return d.to.testReply(packet, netip.AddrFrom4(d.from.Addr))
	}
	if !d.to.rollKey.Made(packet) {
		return nil
	}
	f.calls.Add(1)
	call.Kind, call.Clock = wire.KindPresent, now()
	return d.to.rollKey.Append(out, call)
}

//go:build linux

// Package webtransport carries a verifier's packets to and from browsers, one in each WebTransport datagram.
//
// Each remote address has a QUIC endpoint of its own. So a connection cannot migrate, and the address in a report is
// the one that carried every timed packet. Browsers pin the hash of a certificate that lasts ten days.
package webtransport

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"
	"golang.org/x/sys/unix"

	"regioncheck/internal/verifier/stamp"
)

const maxEndpoints = 2048

// Session is one browser's.
type Session struct {
	*webtransport.Session
	*endpoint
}

// Receive returns the next packet, with a time no earlier than its arrival.
func (s Session) Receive(ctx context.Context) (stamp.Datagram, error) {
	data, err := s.ReceiveDatagram(ctx)
	return stamp.Datagram{Path: stamp.Path{Remote: s.remote}, Data: data, At: time.Duration(s.arrived.Load())}, err
}

// Mark forgets earlier writes, and Left returns the time of the first since then, or 0.
func (s Session) Mark()               { s.left.Store(0) }
func (s Session) Left() time.Duration { return time.Duration(s.left.Load()) }

// endpoint is the net.PacketConn of one remote address.
type endpoint struct {
	socket        *net.UDPConn
	clock         stamp.Clock
	remote        netip.AddrPort
	packets       chan []byte
	closed        chan struct{}
	close         func()
	arrived, left atomic.Int64
}

func (e *endpoint) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case packet := <-e.packets:
		return copy(b, packet), net.UDPAddrFromAddrPort(e.remote), nil
	case <-e.closed:
		return 0, nil, net.ErrClosed
	}
}

func (e *endpoint) WriteTo(b []byte, _ net.Addr) (int, error) {
	e.left.CompareAndSwap(0, int64(e.clock().After))
	return e.socket.WriteToUDPAddrPort(b, e.remote)
}

func (e *endpoint) Close() error                   { e.close(); return nil }
func (e *endpoint) LocalAddr() net.Addr            { return name(e.remote.String()) }
func (*endpoint) SetDeadline(time.Time) error      { return nil }
func (*endpoint) SetReadDeadline(time.Time) error  { return nil }
func (*endpoint) SetWriteDeadline(time.Time) error { return nil }

type name string

func (name) Network() string  { return "udp" }
func (n name) String() string { return string(n) }

// Serve gives each session to handle, until ctx ends. A session lasts no longer than life.
func Serve(ctx context.Context, address netip.AddrPort, clock stamp.Clock, life time.Duration, handle func(context.Context, Session)) error {
	_ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_ = socket.SetReadBuffer(4 << 20)
	raw, _ := socket.SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	secure, err := selfSigned()
	if err != nil {
		return err
	}
	var (
		endpoints sync.Map
		open      atomic.Int64
		offsets   = stamp.NewStreams(clock)
		server    = &webtransport.Server{H3: &http3.Server{}, CheckOrigin: func(*http.Request) bool { return true }}
	)
	server.H3.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e, ok := endpoints.Load(netip.MustParseAddrPort(r.RemoteAddr))
		if session, err := server.Upgrade(w, r); ok && err == nil {
			ctx, cancel := context.WithTimeout(ctx, life)
			defer cancel()
			handle(ctx, Session{session, e.(*endpoint)})
		}
	})
	buffer, control := make([]byte, 1500), make([]byte, unix.CmsgSpace(16))
	for {
		n, written, _, from, err := socket.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return nil //nolint:nilerr // ctx has ended
		}
		from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
		found, ok := endpoints.Load(from)
		if !ok {
			if n < 1200 || open.Load() >= maxEndpoints {
				continue
			}
			e := &endpoint{socket: socket, clock: clock, remote: from, packets: make(chan []byte, 16), closed: make(chan struct{})}
			e.close = sync.OnceFunc(func() { close(e.closed) })
			found = e
			endpoints.Store(from, e)
			open.Add(1)
			go func() {
				defer open.Add(-1)
				defer endpoints.Delete(from)
				e.serve(ctx, server, secure, life)
			}()
		}
		var wall time.Duration
		if written == len(control) {
			wall = time.Duration((*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)])).Nano())
		}
		e := found.(*endpoint)
		e.arrived.Store(max(e.arrived.Load(), int64(offsets.Arrival(wall))))
		select {
		case e.packets <- bytes.Clone(buffer[:n]):
		default:
		}
	}
}

func (e *endpoint) serve(ctx context.Context, server *webtransport.Server, secure *tls.Config, life time.Duration) {
	transport := &quic.Transport{Conn: e}
	defer transport.Close()
	defer e.close()
	defer time.AfterFunc(life, e.close).Stop()
	listener, err := transport.ListenEarly(secure, &quic.Config{
		EnableDatagrams: true, EnableStreamResetPartialDelivery: true, RequireStreamCreditRelease: true, DisablePathMTUDiscovery: true,
	})
	if err != nil {
		return
	}
	if conn, err := listener.Accept(ctx); err == nil {
		_ = server.ServeQUICConn(conn)
	}
}

func selfSigned() (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"verifier"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(240 * time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, NextProtos: []string{http3.NextProtoH3},
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}, SessionTicketsDisabled: true,
	}, err
}

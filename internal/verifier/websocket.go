package verifier

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"

	"github.com/coder/websocket"
	"golang.org/x/net/netutil"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

const (
	// maxStreams bounds the connections, and so their memory. More wait in the
	// kernel's queue.
	maxStreams = 4096
	// maxStreamPackets is far more than an exchange and its repeats need.
	maxStreamPackets = 64
)

// listenStreams refuses Multipath TCP, which Go accepts by default. With it a
// prover could connect from one address and be timed from others.
func listenStreams(address string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// serveWebSocket serves browsers until ctx ends.
func (v *Verifier) serveWebSocket(ctx context.Context) error {
	e, config := v.engine, v.cfg.TLS.Clone()
	config.NextProtos = []string{"http/1.1"}
	var streams atomic.Uint64
	server := &http.Server{
		Handler:     http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { e.serveStream(w, r, streams.Add(1)) }),
		BaseContext: func(net.Listener) context.Context { return ctx },
		// On one core, a handshake would be counted in another browser's round trip.
		ConnState:      func(net.Conn, http.ConnState) { v.cores.adjust(e.clock().After, true) },
		ReadTimeout:    e.life,
		WriteTimeout:   e.life,
		MaxHeaderBytes: 8 << 10,
		ErrorLog:       slog.NewLogLogger(v.cfg.Log.Handler(), slog.LevelDebug), // strangers' failed handshakes
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	err := server.Serve(tls.NewListener(netutil.LimitListener(v.streams, maxStreams), config))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// serveStream runs one exchange, with a packet in each binary message.
//
// The clock is read before each write and after each read. The kernel's stamps
// are no use here: with segments out of order, the stamp of a stream's last
// byte can be older than the arrival of the bytes before it.
func (e *engine) serveStream(w http.ResponseWriter, r *http.Request, stream uint64) {
	w.Header().Set("Connection", "close") // an upgrade replaces this
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	if err != nil {
		return
	}
	// Pages of any origin may connect: the pass is the only credential.
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}, OriginPatterns: []string{"*"}})
	if err != nil {
		return
	}
	defer func() { _ = conn.CloseNow() }()
	if conn.Subprotocol() != wire.Subprotocol {
		_ = conn.Close(websocket.StatusPolicyViolation, "ask for the subprotocol "+wire.Subprotocol)
		return
	}
	conn.SetReadLimit(wire.MaxPacket)
	ctx, cancel := context.WithTimeout(r.Context(), min(2*e.life, api.ChallengeLife))
	defer cancel()

	var (
		out     outbox
		settler settler
	)
	for range maxStreamPackets {
		_, data, err := conn.Read(ctx)
		if err != nil {
			return
		}
		in := []stamp.Datagram{{Path: stamp.Path{Remote: remote}, Data: data, At: e.clock().After}}
		e.receive(in, stream, &out)
		settler.settle(e, &out)
		e.worked(e.clock().After-in[0].At, 0)
		for i := range out.packets {
			d := &out.packets[i]
			d.At = e.clock().After
			if conn.Write(ctx, websocket.MessageBinary, d.Data) != nil {
				return
			}
			if kind, _, _ := wire.Peek(d.Data); kind != wire.KindProbe {
				_ = conn.Close(websocket.StatusNormalClosure, "")
				return
			}
		}
		e.departed(out.packets)
		out.sent()
	}
}

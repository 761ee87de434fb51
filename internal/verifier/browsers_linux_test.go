package verifier

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// site is a verifier for browsers, on one core.
type site struct {
	single
	t      *testing.T
	client *http.Client
	header http.Header
	// handshake is how long each keeps the verifier at work.
	handshake atomic.Int64
}

func startSite(t *testing.T, adjust ...func(*engine)) *site {
	t.Helper()
	certified := httptest.NewTLSServer(nil) // lends its certificate, and a client that trusts it
	t.Cleanup(certified.Close)
	s := &site{t: t, client: certified.Client()}
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		time.Sleep(time.Duration(s.handshake.Load()))
		return &certified.TLS.Certificates[0], nil
	}}
	s.single = start(t, Config{WebSocket: "127.0.0.1:0", TLS: config, Cores: 1}, func(v *Verifier) {
		v.engine.life = time.Minute // no connection expires
		for _, f := range adjust {
			f(v.engine)
		}
	})
	return s
}

func (s *site) dial() (*websocket.Conn, error) { return s.dialWith("", wire.Subprotocol) }

func (s *site) dialWith(query string, subprotocols ...string) (*websocket.Conn, error) {
	conn, _, err := websocket.Dial(s.t.Context(), "wss://"+s.WebSocketAddr().String()+query, &websocket.DialOptions{ //nolint:bodyclose // Dial does
		HTTPClient: s.client, HTTPHeader: s.header, Subprotocols: subprotocols,
	})
	if err == nil {
		s.t.Cleanup(func() { _ = conn.CloseNow() })
	}
	return conn, err
}

// exchange returns nil if the verifier refuses the connection.
func (s *site) exchange(hello wire.Packet) []byte {
	conn, err := s.dial()
	if err != nil {
		return nil
	}
	return s.exchangeOn(conn, hello, false)
}

func (s *site) exchangeOn(conn *websocket.Conn, hello wire.Packet, greeted bool) []byte {
	return converse(s.t, hello, 0, func(b []byte) []byte {
		if !greeted {
			require.NoError(s.t, conn.Write(s.t.Context(), websocket.MessageBinary, b))
		}
		greeted = false
		_, b, err := conn.Read(s.t.Context())
		require.NoError(s.t, err)
		return b
	})
}

// idle opens a connection that begins a handshake and goes no further.
func (s *site) idle() net.Conn {
	conn, err := net.Dial("tcp", s.WebSocketAddr().String())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	_, err = conn.Write([]byte{22})
	require.NoError(s.t, err)
	return conn
}

func closedWithin(conn net.Conn, limit time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(limit))
	_, err := io.ReadAll(conn)
	return !os.IsTimeout(err)
}

func TestHandshakesAreLoadAndTheExcessIsRefused(t *testing.T) {
	t.Parallel()
	s := startSite(t, func(e *engine) { e.longestQueue = longestQueue })
	s.handshake.Store(int64(2 * ms))
	// The clients all send one recorded ClientHello. Whole handshakes would keep the verifier from a core, which is a stall and not load.
	near, far := net.Pipe()
	go func() { _ = tls.Client(near, &tls.Config{ServerName: "example.com"}).HandshakeContext(t.Context()) }()
	hello := make([]byte, 4096)
	n, err := far.Read(hello)
	require.NoError(t, err)
	var turnedAway atomic.Bool
	for range 300 {
		go func() {
			for t.Context().Err() == nil {
				conn, err := net.Dial("tcp", s.WebSocketAddr().String())
				if err == nil {
					_, _ = conn.Write(hello[:n])
					_, err = conn.Read(make([]byte, 1))
					_ = conn.Close()
				}
				if err != nil {
					turnedAway.Store(true)
					time.Sleep(200 * ms)
				}
			}
		}()
	}
	assert.Eventually(t, func() bool { return s.Status().Busy > saturated }, 20*time.Second, ms)
	assert.Eventually(t, func() bool { return s.Status().Refused > 0 && turnedAway.Load() }, 20*time.Second, ms)
	assert.Zero(t, s.Status().Exchanges)
}

func TestRefusedBrowsersAreToldOnlyToTheCellThatFillsTheVerifier(t *testing.T) {
	r := newRig(t)
	busy := r.anotherCell()
	r.run(time.Second)
	r.status()
	r.account.share.begunRate, busy.share.begunRate = 100, 1000
	assert.False(t, r.engine.admitConnection(longestQueue))
	assert.EqualValues(t, 1, r.engine.status(busy).Refused)
	assert.Zero(t, r.status().Refused)
}

func TestAQueueOfBrowsersIsToldOfBeforeAnyIsRefused(t *testing.T) {
	for _, c := range []struct {
		waited   time.Duration
		busy     float64
		admitted bool
		told     uint64
	}{{longQueue / 2, 1, true, 0}, {longQueue, 0.5, true, 0}, {longQueue, 1, true, 1}, {longestQueue, 0.5, false, 1}} {
		r := newRig(t)
		r.Pass(time.Second)
		r.status()
		r.engine.load.cores = c.busy
		assert.Equal(t, c.admitted, r.engine.admitConnection(c.waited), "%+v", c)
		assert.Equal(t, c.told, r.status().Refused, "%+v", c)
	}
}

func TestIdleConnectionsMakeWay(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	turnedAway := func() uint64 {
		s.engine.mu.Lock()
		defer s.engine.mu.Unlock()
		return s.engine.counts.busy + s.engine.counts.stale
	}
	first := s.idle()
	for opened := uint64(0); opened < loopConnections+turnedAway(); opened += 64 {
		for range 64 {
			s.idle()
		}
		unstalled(t, s.single, s.exchange)
	}
	assert.Eventually(t, func() bool { s.idle(); return closedWithin(first, 10*ms) }, 10*time.Second, ms)
	unstalled(t, s.single, s.exchange)
}

func TestAnIdleConnectionExpires(t *testing.T) {
	t.Parallel()
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	s := &site{t: t, single: start(t, Config{WebSocket: "127.0.0.1:0", TLS: certified.TLS}, func(v *Verifier) { v.engine.life = 50 * ms })}
	assert.True(t, closedWithin(s.idle(), 20*time.Second))
}

func TestTheURLMayCarryTheHello(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for subprotocol, heeded := range map[string]bool{wire.EarlySubprotocol: true, wire.Subprotocol: false} {
		for _, damage := range []string{"", "%", "AAAA"} {
			unstalled(t, s.single, func(hello wire.Packet) []byte {
				conn, err := s.dialWith("/?x=1&hello="+base64.RawURLEncoding.EncodeToString(hello.Append(nil))+damage, subprotocol, wire.Subprotocol)
				if err != nil {
					return nil
				}
				require.Equal(t, subprotocol, conn.Subprotocol())
				return s.exchangeOn(conn, hello, heeded && damage == "")
			})
		}
	}
}

// prepared opens a connection and sends nothing on it.
func (s *site) prepared() (conn *websocket.Conn) {
	require.Eventually(s.t, func() bool { conn, _ = s.dial(); return conn != nil }, 20*time.Second, ms)
	return conn
}

func TestPreparedConnectionsHaveARoomOfTheirOwn(t *testing.T) {
	t.Parallel()
	s := startSite(t, func(e *engine) { e.mostIdle, e.idleLife = 2, time.Minute })
	first, _, _ := s.prepared(), s.prepared(), s.prepared()
	_, _, err := first.Read(t.Context())
	require.Error(t, err, "the oldest makes way")
	assert.EqualValues(t, 1, s.engine.connections.Unused.Load())

	unstalled(t, s.single, func(hello wire.Packet) []byte { return s.exchangeOn(s.prepared(), hello, false) })
	assert.EqualValues(t, 2, s.engine.connections.Unused.Load(), "one that was used does not count")
}

func TestJunkOnPreparedConnectionsPushesOutNoExchange(t *testing.T) {
	t.Parallel()
	s := startSite(t, func(e *engine) { e.mostWorking, e.idleLife = 2, time.Minute })
	junk := func() uint64 {
		s.engine.mu.Lock()
		defer s.engine.mu.Unlock()
		return s.engine.counts.junk
	}
	unstalled(t, s.single, func(hello wire.Packet) []byte {
		gathered, conn := []*websocket.Conn{s.prepared(), s.prepared()}, s.prepared()
		return converse(t, hello, 0, func(b []byte) []byte {
			require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, b))
			_, b, err := conn.Read(t.Context())
			require.NoError(t, err)
			for ; len(gathered) > 0; gathered = gathered[1:] {
				before := junk()
				require.NoError(t, gathered[0].Write(t.Context(), websocket.MessageBinary, []byte("junk")))
				require.Eventually(t, func() bool { return junk() > before }, 20*time.Second, ms/10)
			}
			return b
		})
	})
}

func TestAPreparedConnectionHoldsNoStackAndItsEndIsSeen(t *testing.T) {
	s := startSite(t, func(e *engine) { e.idleLife = time.Minute })
	conns := []*websocket.Conn{s.prepared(), s.prepared(), s.prepared()}
	stacks := make([]byte, 1<<20)
	assert.Eventually(t, func() bool {
		return !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("websocket.(*conn).serve"))
	}, 5*time.Second, 10*ms)
	for _, conn := range conns {
		require.NoError(t, conn.CloseNow())
	}
	assert.Eventually(t, func() bool { return s.engine.connections.Unused.Load() == 3 }, 20*time.Second, ms)
}

func TestAPreparedConnectionExpires(t *testing.T) {
	t.Parallel()
	s := startSite(t, func(e *engine) { e.idleLife = 50 * ms })
	s.prepared()
	assert.Eventually(t, func() bool { return s.engine.connections.Unused.Load() == 1 }, 20*time.Second, ms)
}

func TestAConnectionMaySendOnlySoMuch(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	_, _, err := websocket.Dial(t.Context(), "wss://"+s.WebSocketAddr().String(), &websocket.DialOptions{ //nolint:bodyclose // Dial does
		HTTPClient: s.client, HTTPHeader: http.Header{"Cookie": {string(bytes.Repeat([]byte("c"), 100<<10))}},
	})
	assert.Error(t, err)
}

func TestAHelloGetsTheProbesThatItWantsWhileThereIsTime(t *testing.T) {
	for _, c := range []struct {
		wanted uint8
		rtt    time.Duration
		busy   float64
		want   int
	}{{200, ms / 2, 0, wire.MaxWanted}, {5, ms / 2, 0, 5}, {0, ms / 2, 0, 2}, {16, 3 * ms, 0, 6}, {16, 10 * ms, 0, 2}, {16, ms / 2, 1, 2}} {
		r := newRig(t)
		p, out, probes := r.client(0), new(outbox), 0
		r.engine.load.cores = c.busy
		packet := p.hello()
		for packet.Wanted = c.wanted; ; probes++ {
			r.engine.receive([]stamp.Datagram{{Path: stamp.Path{Remote: p.addr, Stream: 1}, Data: packet.Append(nil), At: r.Clock().After}}, out)
			if len(out.ended) > 0 {
				break
			}
			probe, err := wire.ParsePacket(out.packets[0].Data)
			require.NoError(t, err)
			out.sent()
			r.Pass(c.rtt)
			packet = p.answer(probe)
		}
		assert.Equal(t, c.want, probes, "%+v", c)
	}
}

func TestOnlyFirefoxIsLeftToCloseAndIsThenUnheard(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	afterReport := func(agent string, patience time.Duration) error {
		s.header = http.Header{"User-Agent": {agent}}
		var conn *websocket.Conn
		unstalled(t, s.single, func(hello wire.Packet) []byte { conn = s.prepared(); return s.exchangeOn(conn, hello, false) })
		_ = conn.Write(t.Context(), websocket.MessageBinary, []byte("junk")) // fails if it has been closed
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, _, err := conn.Read(ctx)
		return err
	}
	require.ErrorIs(t, afterReport("Mozilla/5.0 Gecko/20100101 Firefox/153.0", 200*ms), context.DeadlineExceeded)
	require.NotErrorIs(t, afterReport("Mozilla/5.0 Chrome/156.0.0.0", 20*time.Second), context.DeadlineExceeded)
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	assert.Zero(t, s.engine.counts.junk)
}

func TestAReportGivesTCPsRoundTripOnlyIfItsPassAsks(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, asks := range []bool{false, true} {
		report := unstalled(t, s.single, func(hello wire.Packet) []byte {
			status := s.Status()
			passes := wire.NewPassIssuer(status.PassKey)
			pass, _ := passes.Open(&hello, status.Run)
			pass.TimeTCP = asks
			hello.Pass = passes.Issue(pass)
			return s.exchange(hello)
		})
		assert.Equal(t, asks, report.TCP > 0)
	}
}

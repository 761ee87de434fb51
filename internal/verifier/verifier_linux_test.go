package verifier

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// These tests use real sockets and clocks. A busy machine can stall a verifier,
// which must then void or refuse the exchange, so they ask until it has not.

// single is a verifier with one cell.
type single struct {
	*Verifier
	*Cell
}

func newSingle(name string, key ed25519.PrivateKey, cfg Config) (single, error) {
	v, err := New(cfg)
	if err != nil {
		return single{}, err
	}
	cell, err := v.Join(name, key)
	return single{v, cell}, err
}

func start(t *testing.T, cfg Config, edits ...func(*Verifier)) single {
	t.Helper()
	cfg.UDP = "127.0.0.1:0"
	v, err := newSingle(name, testKey(0), cfg)
	require.NoError(t, err)
	v.engine.longestQueue = time.Hour // or a busy machine would make it shed a connection
	for _, edit := range edits {
		edit(v.Verifier)
	}
	done := make(chan error)
	go func() { done <- v.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return v
}

func issue(s beat.Status, key sig.PublicKey) wire.Packet {
	hello := wire.Packet{Kind: wire.KindHello, SubjectKey: key}
	_, _ = rand.Read(hello.Challenge[:])
	hello.Pass = wire.NewPassIssuer(s.PassKey).Issue(wire.Pass{Challenge: hello.Challenge, SubjectKey: key, Run: s.Run, Deadline: s.Clock + time.Minute, Carry: true})
	return hello
}

// unstalled returns the report of the first exchange that no stall touched.
func unstalled(t *testing.T, v single, exchange func(hello wire.Packet) []byte) wire.Report {
	t.Helper()
	for {
		before := v.Status()
		b := exchange(issue(before, subject.Public()))
		if after := v.Status(); after.StalledUntil == before.StalledUntil && after.Refused == before.Refused {
			report, err := wire.ParseReport(b)
			require.NoError(t, err)
			require.Equal(t, wire.Measured, report.Status)
			assert.Equal(t, "127.0.0.1", report.Addr.String())
			return report
		}
	}
}

// converse is an honest prover that holds each probe for the delay.
func converse(t *testing.T, hello wire.Packet, delay time.Duration, call func([]byte) []byte) []byte {
	t.Helper()
	for p := hello; ; {
		var err error
		p, err = wire.ParsePacket(call(p.Append(nil)))
		require.NoError(t, err)
		if p.Kind != wire.KindProbe {
			return p.Report
		}
		time.Sleep(delay)
		p = (&client{signer: subject}).answer(p)
	}
}

func dialUDP(t *testing.T, addr string) func([]byte) []byte {
	t.Helper()
	conn, err := net.Dial("udp", addr)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return func(b []byte) []byte {
		_, err := conn.Write(b)
		require.NoError(t, err)
		b = make([]byte, wire.MaxPacket)
		n, err := conn.Read(b)
		require.NoError(t, err)
		return b[:n]
	}
}

func TestUDP(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewPedanticRegistry()
	v := start(t, Config{Metrics: registry})
	call := dialUDP(t, v.UDPAddr().String())
	report := unstalled(t, v, func(hello wire.Packet) []byte { return converse(t, hello, 5*ms, call) })
	assert.GreaterOrEqual(t, report.RTT, 4*ms) // Sleep is on a clock that slews

	unstalled(t, v, func(hello wire.Packet) []byte {
		reports, err := prover.Measure(t.Context(), &api.Challenge{
			ID: hello.Challenge.String(), SubjectKey: hello.SubjectKey.String(),
			Verifiers: []api.Target{{ID: name, UDP: v.UDPAddr().String(), Pass: hello.Pass, BoundMicros: 1e6}},
		}, testKey(1))
		require.NoError(t, err)
		return append(reports, nil)[0]
	})

	families, err := registry.Gather()
	require.NoError(t, err)
	measured := 0.0
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if strings.HasSuffix(family.GetName(), "reports_total") && m.GetLabel()[0].GetValue() == "measured" {
				measured = m.GetCounter().GetValue()
			}
		}
	}
	assert.GreaterOrEqual(t, measured, 2.0)
}

func TestAPeerIsSurveyedWithItsOwnKey(t *testing.T) {
	t.Parallel()
	timer := start(t, Config{})
	timed, err := newSingle("slc-1", testKey(1), Config{UDP: "127.0.0.1:0"})
	require.NoError(t, err)
	defer timed.port.Close()
	unstalled(t, timer, func(hello wire.Packet) []byte {
		return timed.Probe(t.Context(), beat.Order{Challenge: hello.Challenge, Peer: name, UDP: timer.UDPAddr().String(), Pass: hello.Pass, Patience: time.Second})
	})
}

func TestWebSocket(t *testing.T) {
	t.Parallel()
	certified := httptest.NewTLSServer(nil) // lends its certificate, and a client that trusts it
	defer certified.Close()
	v := start(t, Config{WebSocket: "127.0.0.1:0", TLS: certified.TLS}, func(v *Verifier) { v.engine.life = time.Minute })
	dial := func(protocols ...string) *websocket.Conn {
		conn, _, err := websocket.Dial(t.Context(), "wss://"+v.WebSocketAddr().String(), &websocket.DialOptions{ //nolint:bodyclose // Dial does
			HTTPClient: certified.Client(), Subprotocols: protocols, HTTPHeader: http.Header{"Origin": {"https://shop.example"}},
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.CloseNow() })
		return conn
	}
	closedWith := func(conn *websocket.Conn) websocket.StatusCode {
		_, _, err := conn.Read(t.Context())
		return websocket.CloseStatus(err)
	}

	var spent wire.Packet
	report := unstalled(t, v, func(hello wire.Packet) []byte {
		conn := dial(wire.Subprotocol)
		defer func() { assert.Equal(t, websocket.StatusNormalClosure, closedWith(conn)) }()
		spent = hello
		return converse(t, hello, 5*ms, func(b []byte) []byte {
			require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, b))
			_, b, err := conn.Read(t.Context())
			require.NoError(t, err)
			return b
		})
	})
	assert.GreaterOrEqual(t, report.RTT, 4*ms)
	assert.Equal(t, report.Append(nil), converse(t, spent, 0, dialUDP(t, v.UDPAddr().String())), "the pass is spent for UDP too")

	assert.Equal(t, websocket.StatusPolicyViolation, closedWith(dial("chat")))
	conn := dial(wire.Subprotocol)
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, make([]byte, wire.MaxPacket+1)))
	assert.Equal(t, websocket.StatusMessageTooBig, closedWith(conn))
}

func TestAProcessPausedMidExchangeSaysSo(t *testing.T) {
	t.Parallel()
	process, ask := startChild(t, exec.Command(os.Args[0]))
	call, paused := dialUDP(t, ask().Addr.String()), false
	for !paused {
		before := ask().Status
		b := converse(t, issue(before, subject.Public()), 0, func(b []byte) []byte {
			if wire.Kind(b[1]) == wire.KindAnswer && !paused {
				paused = true
				require.NoError(t, process.Signal(syscall.SIGSTOP))
				_, err := syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
				require.NoError(t, err)
				time.Sleep(100 * ms)
				require.NoError(t, process.Signal(syscall.SIGCONT))
			}
			return call(b)
		})
		if paused {
			report, err := wire.ParseReport(b)
			require.NoError(t, err)
			assert.Equal(t, wire.Stalled, report.Status)
			assert.Greater(t, ask().Status.StalledUntil, before.Clock)
		}
	}
}

func TestLeaveFinishesOpenExchangesBeforeItReturns(t *testing.T) {
	t.Parallel()
	v := start(t, Config{Slowdown: 10})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan struct{})
	context.AfterFunc(ctx, func() {
		v.Leave()
		close(done)
	})

	call := dialUDP(t, v.UDPAddr().String())
	for ctx.Err() == nil {
		report := converse(t, issue(v.Status(), subject.Public()), 200*ms, func(b []byte) []byte {
			if wire.Kind(b[1]) == wire.KindAnswer {
				stop()
			}
			return call(b)
		})
		assert.True(t, ctx.Err() == nil || report != nil)
	}
	<-done
	assert.True(t, v.Status().Stopping)
}

func TestNewRefusesWhatCannotWork(t *testing.T) {
	for want, cfg := range map[string]Config{
		"certificate": {WebSocket: "127.0.0.1:0"},
		"port":        {UDP: "127.0.0.1"},
	} {
		_, err := New(cfg)
		assert.ErrorContains(t, err, want)
	}
	v := start(t, Config{})
	_, err := v.Join(strings.Repeat("v", wire.MaxName+1), testKey(0))
	assert.ErrorContains(t, err, "name")
	_, err = v.Join(name, nil)
	assert.ErrorContains(t, err, "key")
}

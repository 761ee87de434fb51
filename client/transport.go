package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"regioncheck/internal/base/proxy"
)

const (
	// connectTimeout allows for a slow resolver, a proxy and several lost packets. A client with another
	// coordinator to turn to does not wait it out.
	connectTimeout = 30 * time.Second
	connections    = 256
	rereadEvery    = time.Second
)

// errBroken marks the failure of a connection that had worked, as when a NAT forgets it. A new one may work.
var errBroken = errors.New("the connection broke")

// A transport is a set of connections, which it replaces when the authorities in its file change.
type transport struct {
	caFile string
	// setup is how long the latest connection took to make. A slow network needs that long for an answer too.
	setup     atomic.Int64
	abandoned abandoned
	turn      atomic.Uint32 // among the addresses of a name
	// oneURL says that a call has no other coordinator to turn to, and opensSpares that openSpares is running.
	oneURL      bool
	opensSpares atomic.Bool

	mu      sync.Mutex
	current *http.Transport
	pem     []byte
	readAt  time.Time
}

func newTransport(config Config) (*transport, error) {
	t := &transport{caFile: config.CAFile, oneURL: len(config.URLs) == 1}
	t.current = &http.Transport{
		DialContext:         t.dial,
		TLSClientConfig:     &tls.Config{RootCAs: config.RootCAs, MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: connections,
		MaxConnsPerHost:     connections,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	t.turn.Store(rand.Uint32())
	proxy.Use(t.current)
	return t, t.reread()
}

// callKey finds a call's own context in that of its dial, which net/http lets outlive the call.
type callKey struct{}

// dial gives up on a silent coordinator. Dials that hung would use up its connections for long after its return.
func (t *transport) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	call, _ := ctx.Value(callKey{}).(context.Context)
	defer context.AfterFunc(call, func() {
		if errors.Is(context.Cause(call), errSilent) {
			cancel()
		}
	})()
	opens, known := ctx.Value(openingKey{}).(*opening)
	if !known { // A stream waits for its connection.
		opens = new(opening)
	}
	opens.abortWith(cancel)
	conn, err := redial(ctx, net.Conn.Close, func(ctx context.Context) (net.Conn, error) {
		return t.dialName(ctx, network, address)
	})
	if err != nil {
		opens.end()
		return nil, err
	}
	opens.abortWith(func() { _ = conn.Close() })
	if known && t.oneURL {
		conn = heeded{conn, &opens.heard}
	}
	return smallHellos{conn}, nil
}

// reread needs mu.
func (t *transport) reread() error {
	if t.caFile == "" || time.Since(t.readAt) < rereadEvery {
		return nil
	}
	t.readAt = time.Now()
	pem, err := os.ReadFile(t.caFile)
	if err != nil || t.pem != nil && bytes.Equal(pem, t.pem) {
		return err
	}
	roots := x509.NewCertPool()
	if text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), pem); !roots.AppendCertsFromPEM(text) {
		return fmt.Errorf("%s holds no PEM certificate", t.caFile)
	}
	t.current.CloseIdleConnections()
	t.current, t.pem = t.current.Clone(), pem
	t.current.TLSClientConfig.RootCAs = roots
	return nil
}

func (t *transport) get() *http.Transport {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.reread() // A file that is half written or gone leaves the authorities as they were.
	return t.current
}

func (t *transport) closeIdle() { t.get().CloseIdleConnections() }

// A request is one HTTP exchange with one coordinator.
type request struct {
	method, url string
	header      http.Header
	body        []byte
	out         any // as for Do
	// timeout leaves out the making of a connection, and starts again whenever more of the answer comes. connected is called once there is one.
	timeout   time.Duration
	connected func()
	// spare says that it is made only to open a connection.
	spare bool
}

func (t *transport) do(ctx context.Context, r request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began := time.Now()
	var connected, reused atomic.Bool
	deadline := time.AfterFunc(r.timeout, func() { cancel(context.DeadlineExceeded) })
	defer deadline.Stop()
	awaitAnswer := func() { deadline.Reset(r.timeout + min(time.Duration(t.setup.Load()), connectTimeout)) }
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	opens := new(opening)
	ctx = context.WithValue(ctx, openingKey{}, opens)
	ctx = httptrace.WithClientTrace(context.WithValue(ctx, callKey{}, ctx), &httptrace.ClientTrace{
		DNSStart:         func(httptrace.DNSStartInfo) { deadline.Reset(connectTimeout) },
		ConnectStart:     func(string, string) { deadline.Reset(connectTimeout) },
		TLSHandshakeDone: func(tls.ConnectionState, error) { opens.end() },
		TLSHandshakeStart: func() {
			if t.oneURL && !r.spare {
				opens.heard.Store(false) // A proxy may have spoken.
				go t.openSpares(waiting, r.url, opens, time.Since(began))
			}
		},
		GotConn: func(got httptrace.GotConnInfo) {
			stopWaiting()
			connected.Store(true)
			if reused.Store(got.Reused); !got.Reused {
				t.setup.Store(int64(time.Since(began)))
			}
			awaitAnswer()
			r.connected()
		},
	})
	sent, err := http.NewRequestWithContext(ctx, r.method, r.url, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	if r.header != nil {
		sent.Header = r.header
	}
	response, err := proxy.Client(t.get()).Do(sent)
	if !connected.Load() {
		t.abandoned.add(sent.URL.Host, opens)
	}
	if err != nil && reused.Load() && !errors.Is(err, context.Canceled) {
		t.closeIdle() // Whatever broke this connection has probably broken the idle ones too.
		return fmt.Errorf("%w: %w", errBroken, err)
	} else if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	response.Body = arriving{response.Body, ctx, awaitAnswer}
	return decode(response, r.out)
}

// arriving is a body that tells when it starts to wait for more.
type arriving struct {
	io.ReadCloser
	call    context.Context
	waiting func()
}

// Read believes no end that comes after the call has hung up, since that may be why the server ended its answer.
func (a arriving) Read(b []byte) (int, error) {
	a.waiting()
	n, err := a.ReadCloser.Read(b)
	if errors.Is(err, io.EOF) && a.call.Err() != nil {
		err = context.Cause(a.call)
	}
	return n, err
}

package client

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
)

// A handshake that hangs gets so many spare connections at a time, so many times. That bounds the load on a service that is only slow.
const sparesAtOnce, spareRounds = 2, 4

// slowLinkFactor is how many times as long as TCP's handshake that of TLS may take.
const slowLinkFactor = 8

// spareTimeout is how long a spare waits for its answer.
const spareTimeout = time.Second

// openSpares makes other connections while a call waits for a handshake, which a load balancer may have passed to a frozen
// coordinator. net/http gives the call the first that falls idle.
//
// Spares would swamp a link that is only slow. So there are none once the handshake has been answered, and they come later if TCP was slow.
func (t *transport) openSpares(waiting context.Context, callURL string, opens *opening, connectTook time.Duration) {
	target, err := url.Parse(callURL)
	if err != nil || sleep.For(waiting, redialEvery+slowLinkFactor*connectTook) != nil || t.opensSpares.Swap(true) {
		return
	}
	defer t.opensSpares.Store(false)
	ready := url.URL{Scheme: target.Scheme, Host: target.Host, Path: "/v1/ready"}
	spare := request{method: http.MethodHead, url: ready.String(), timeout: spareTimeout, connected: func() {}, spare: true}
	for range spareRounds {
		if opens.heard.Load() {
			return
		}
		for range sparesAtOnce {
			go func() {
				// It outlasts the wait, because to cancel it would close the connection that the call has just been given.
				limited, cancel := context.WithTimeout(context.WithoutCancel(waiting), redialEvery)
				defer cancel()
				_ = t.do(limited, spare) // Any answer leaves a connection.
			}()
		}
		if sleep.For(waiting, redialEvery) != nil {
			return
		}
	}
}

// heeded is a connection that notes when anything arrives.
type heeded struct {
	net.Conn
	heard *atomic.Bool
}

func (h heeded) Read(b []byte) (int, error) {
	n, err := h.Conn.Read(b)
	if n > 0 {
		h.heard.Store(true)
	}
	return n, err
}

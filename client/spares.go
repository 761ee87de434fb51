package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"regioncheck/internal/base/sleep"
)

// A handshake that hangs gets so many spare connections at a time, so many times. That bounds the load on a service that is only slow.
const sparesAtOnce, spareRounds = 2, 4

// spareTimeout is how long a spare waits for its answer.
const spareTimeout = time.Second

// openSpares makes other connections while a call waits for a handshake, which a load balancer may have passed to a frozen
// coordinator. net/http gives the call the first that falls idle.
func (t *transport) openSpares(waiting context.Context, callURL string) {
	target, err := url.Parse(callURL)
	if err != nil || sleep.For(waiting, redialEvery) != nil || t.opensSpares.Swap(true) {
		return
	}
	defer t.opensSpares.Store(false)
	ready := url.URL{Scheme: target.Scheme, Host: target.Host, Path: "/v1/ready"}
	spare := request{method: http.MethodHead, url: ready.String(), timeout: spareTimeout, connected: func() {}, spare: true}
	for range spareRounds {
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

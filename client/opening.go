package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// An opening is the connection that is being made for one call, up to the end of its TLS handshake. net/http lets it outlive the call.
type opening struct {
	// abort ends it. It is nil unless the opening is under way.
	abort atomic.Pointer[func()]
	// heard says that the other end has begun to answer the handshake.
	heard atomic.Bool
	// abandonedAt bounds one whose end is not told, as when a proxy refuses its tunnel.
	abandonedAt time.Time
}

// openingKey finds a call's opening in the context of its dial.
type openingKey struct{}

// abortWith is called at the start of each stage.
func (o *opening) abortWith(abort func()) { o.abort.Store(&abort) }

func (o *opening) end() { o.abort.Store(nil) }

// abandoned lets one opening for each coordinator go on after its call has given up. On a link that is too slow for any call
// to wait for, that one serves a later call. More would only pile up at a coordinator that hangs, for it to work off on its return.
type abandoned struct {
	mu     sync.Mutex
	byHost map[string]*opening
}

func (a *abandoned) add(host string, o *opening) {
	abort := o.abort.Load()
	if abort == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if kept := a.byHost[host]; kept != nil && kept.abort.Load() != nil && time.Since(kept.abandonedAt) < connectTimeout {
		(*abort)()
		return
	}
	if a.byHost == nil {
		a.byHost = map[string]*opening{}
	}
	o.abandonedAt = time.Now()
	a.byHost[host] = o
}

package node

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
)

const (
	// A load balancer commonly takes a node out after noticePolls failed checks in a row.
	noticePolls = 3
	// noticeSlack covers the requests that it had routed by then.
	noticeSlack = time.Second
	// DefaultMaxNotice leaves time to stop within the 30 s that Kubernetes and ECS allow by default.
	DefaultMaxNotice = 25 * time.Second
	// slowestPoll is the longest gap that is taken for a load balancer's.
	slowestPoll = 50 * time.Second
	maxPollers  = 256
)

// pollers are whoever asks a node whether it is ready, by address. They tell how much notice it must give.
type pollers struct {
	mu     sync.Mutex
	byHost map[string]poller
}

type poller struct {
	last time.Time
	// gaps are the latest times between its polls. Several balancers may share an address.
	gaps [8]time.Duration
}

func (p poller) interval() (longest time.Duration) {
	for _, gap := range p.gaps {
		longest = max(longest, gap)
	}
	return longest
}

func (p *pollers) note(remote string, now time.Time) {
	host, _, _ := net.SplitHostPort(remote)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byHost == nil || len(p.byHost) >= maxPollers {
		p.byHost = map[string]poller{}
	}
	known := p.byHost[host]
	if gap := now.Sub(known.last); gap < slowestPoll {
		copy(known.gaps[1:], known.gaps[:])
		known.gaps[0] = gap
	}
	known.last = now
	p.byHost[host] = known
}

// notice is how long it will take all who are still polling to act on a refusal.
func (p *pollers) notice(now time.Time) (longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, known := range p.byHost {
		if every := known.interval(); every > 0 && now.Sub(known.last) < 2*every+noticeSlack {
			longest = max(longest, noticePolls*every+noticeSlack)
		}
	}
	return longest
}

// afterNotice returns a context that ends once ctx has, and load balancers have had time to see /readyz fail.
func (n *node) afterNotice(ctx context.Context) (context.Context, context.CancelFunc) {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		if notice := min(n.pollers.notice(time.Now()), cmp.Or(n.MaxNotice, DefaultMaxNotice)); notice > 0 {
			n.Log.Info("serving on until load balancers have seen that this node is stopping", "for", notice.Round(time.Millisecond).String())
			_ = sleep.For(serving, notice)
		}
	})
	return serving, stop
}

// hangingUp ends each connection after its next answer once ctx has ended. Closing an idle one could cross a request.
func hangingUp(ctx context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ctx.Err() != nil {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

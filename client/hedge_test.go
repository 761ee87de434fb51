package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
)

const (
	first, second = "test://a", "test://b"
	quick, slow   = 20 * time.Millisecond, 600 * time.Millisecond
)

// A pair is two coordinators that answer every ping at once.
type pair struct {
	*failover
	mu      sync.Mutex
	calls   map[string]int
	longest time.Duration
}

func withPair(t *testing.T, test func(*testing.T, *pair)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &failover{pool: newPool([]string{first, second}, false), ping: &transport{current: new(http.Transport)}, asks: newHedger(), submissions: newHedger()}
		f.ping.current.RegisterProtocol("test", pings(func(string) bool { return true }))
		defer time.Sleep(time.Second) // for the watch to end
		defer f.close()
		test(t, &pair{failover: f})
	})
}

// load makes calls at even gaps, and counts them afresh.
func (p *pair) load(calls int, gap time.Duration, serve func(ctx context.Context, base string) error) {
	p.calls, p.longest = map[string]int{}, 0
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			began := time.Now()
			_, _ = hedged(context.Background(), p.failover, p.submissions, wish{}, func(ctx context.Context, base string, _ func()) (*string, error) {
				p.mu.Lock()
				p.calls[base]++
				p.mu.Unlock()
				return &base, serve(ctx, base)
			})
			p.mu.Lock()
			defer p.mu.Unlock()
			p.longest = max(p.longest, time.Since(began))
		})
		time.Sleep(gap)
	}
	all.Wait()
}

func taking(atFirst, atSecond time.Duration) func(context.Context, string) error {
	return func(ctx context.Context, base string) error {
		return sleep.For(ctx, map[string]time.Duration{first: atFirst, second: atSecond}[base])
	}
}

func TestASlowCoordinatorLosesItsCallsUntilItIsWell(t *testing.T) {
	// At the higher rate it has far more calls open than the budget covers.
	for _, gap := range []time.Duration{100 * time.Millisecond, 500 * time.Microsecond} {
		withPair(t, func(t *testing.T, p *pair) {
			t.Helper()
			aSecond := int(time.Second / gap)
			p.load(aSecond, gap, taking(quick, quick))
			require.Equal(t, aSecond, p.calls[first]+p.calls[second], "nothing is hedged while all is well")

			p.load(4*aSecond, gap, taking(slow, quick))
			assert.Less(t, p.longest, 200*time.Millisecond)
			assert.Less(t, p.calls[first], aSecond/10+10)

			time.Sleep(mostTrialGap)
			p.load(300, 10*time.Millisecond, taking(quick, quick))
			assert.Greater(t, p.calls[first], 75)
		})
	}
}

// distances answers pings after each host's round trip.
type distances map[string]time.Duration

func (d distances) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	time.Sleep(d[r.URL.Host])
	return httptest.NewRecorder().Result(), nil
}

// The first two are a zone that is cut off from the ledger. They still answer pings.
func TestAHedgeGoesToNoCoordinatorThatIsAsStuck(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		t.Helper()
		const far = "test://c"
		p.pool.members = append(p.pool.members, newCoordinator(far))
		p.ping.current = new(http.Transport)
		p.ping.current.RegisterProtocol("test", distances{"c": quick})
		p.load(500, time.Millisecond, taking(quick, quick))
		p.load(200, 5*time.Millisecond, func(ctx context.Context, base string) error {
			if base == far {
				return sleep.For(ctx, quick)
			}
			return sleep.For(ctx, 1500*time.Millisecond)
		})
		assert.Less(t, p.longest, 500*time.Millisecond)
	})
}

func TestHedgesKeepToTheirBudgetWhenAllAreSlow(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		t.Helper()
		const calls = 2000
		p.load(calls, 2*time.Millisecond, taking(slow, slow))
		hedges := p.calls[first] + p.calls[second] - calls
		assert.GreaterOrEqual(t, hedges, hedgeBurst)
		assert.LessOrEqual(t, hedges, hedgeBurst+calls/answersPerHedge)
	})
}

func TestNothingIsHedgedAfterARetryLater(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		t.Helper()
		p.load(1, time.Second, func(context.Context, string) error {
			problem := api.RetryLater(api.CodeOverloaded, time.Second, "full")
			problem.Everywhere = true
			return problem
		})
		p.load(1, 0, taking(slow, slow))
		assert.Len(t, p.calls, 1)
		time.Sleep(2 * pauseMargin)
		p.load(1, 0, taking(slow, slow))
		assert.Len(t, p.calls, 2)
	})
}

func TestAHedgesRefusalDoesNotEndTheCall(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		t.Helper()
		began := time.Now()
		answer, err := hedged(t.Context(), p.failover, p.submissions, wish{}, func(ctx context.Context, _ string, _ func()) (*string, error) {
			if time.Since(began) > 0 {
				return new("hedge"), api.Refuse(api.CodeBadToken, "no")
			}
			return new("verdict"), sleep.For(ctx, slow)
		})
		require.NoError(t, err)
		assert.Equal(t, "verdict", *answer)
	})
}

func TestAHedgeThatFindsTheClusterFullIsTheLast(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		t.Helper()
		began := time.Now()
		p.load(1, 0, func(ctx context.Context, _ string) error {
			if time.Since(began) == 0 {
				return sleep.For(ctx, slow)
			}
			problem := api.RetryLater(api.CodeOverloaded, time.Second, "full")
			problem.Everywhere = true
			return problem
		})
		require.Len(t, p.calls, 2)
		p.load(1, 0, taking(slow, slow))
		assert.Len(t, p.calls, 1)
	})
}

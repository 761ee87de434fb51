package web

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger/entry"
)

// marks has a mark of its own, and keeps the last that it was given.
type marks struct {
	own      string
	mu       sync.Mutex
	required string
	unkept   error
}

func (m *marks) Mark() []byte    { return []byte(m.own) }
func (m *marks) OwnMark() []byte { return []byte("read by " + m.own) }

func (m *marks) Require(mark []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.required = string(mark)
}

func (m *marks) RequireAndKeep(_ context.Context, mark []byte) error {
	m.Require(mark)
	return m.unkept
}

func TestAWorkersAnswerIsWithheldIfItsMarkIsNotKept(t *testing.T) {
	p := newPair(t, func(worker *Router) {
		worker.JSON("GET /x", api.ScopeAudit, func(*Request) (any, error) { return "a verdict", nil })
	})
	p.frontMarks.unkept = entry.ErrMarkNotKept
	header, text := call(t.Context(), p.public, "a", "GET /x", nil)
	assert.Contains(t, text, entry.ErrMarkNotKept.Error())
	assert.NotContains(t, text, "a verdict")
	assert.NotEmpty(t, header.Get("Retry-After"))
}

// A pair is a router that forwards to another. Each has its own copy of one catalog.
type pair struct {
	front, worker           *Router
	public, private         *httptest.Server
	frontMarks, workerMarks *marks
}

func newPair(t *testing.T, mount func(worker *Router)) *pair {
	t.Helper()
	return newPairFor(t, 2*maxOpen, mount)
}

func newPairFor(t *testing.T, most int64, mount func(worker *Router)) *pair {
	t.Helper()
	store := catalogtest.New()
	p := &pair{front: routerOn(t, store), worker: routerOn(t, store), frontMarks: &marks{own: "front"}, workerMarks: &marks{own: "worker"}}
	mount(p.worker)
	p.private = httptest.NewServer(p.worker.Forwarded("secret", p.workerMarks))
	t.Cleanup(p.private.Close)
	p.front.Forward(p.worker, p.private.Listener.Addr(), "secret", p.frontMarks, most)
	p.public = httptest.NewServer(p.front)
	t.Cleanup(p.public.Close)
	return p
}

func call(ctx context.Context, server *httptest.Server, key, route string, body io.Reader) (http.Header, string) {
	method, path, _ := strings.Cut(route, " ")
	r, _ := http.NewRequestWithContext(ctx, method, server.URL+path, body)
	r.Header.Set("Authorization", "Bearer "+key)
	r.Header.Set(sourceHeader, "192.0.2.1:1")
	answer, err := server.Client().Do(r)
	if err != nil {
		return nil, err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return answer.Header, string(text)
}

func TestAForwardedRequestArrivesWholeAndItsChangeIsSeenByTheNextAsk(t *testing.T) {
	p := newPair(t, func(worker *Router) {
		worker.JSON("PUT /{name}", api.ScopeRegions, func(r *Request) (any, error) {
			body, err := r.ReadBody(10)
			if err != nil {
				return nil, err
			}
			return r.Change(func(tx *catalog.Tx) (any, error) {
				catalog.Tenants.Put(tx, "made", catalog.Tenant{})
				return strings.Join([]string{r.Tenant, r.PathValue("name"), r.URL.RawQuery, string(body), fair.Source(r.RemoteAddr)}, " "), nil
			})
		})
	})
	header, text := call(t.Context(), p.public, "a", "PUT /x%2Fy?c=%41&b=1", strings.NewReader("body"))
	assert.Equal(t, `"a x/y c=%41&b=1 body 127.0.0.1"`+"\n", text)
	assert.Equal(t, []string{"no-store"}, header.Values("Cache-Control"))
	assert.Empty(t, header.Get(markHeader))
	assert.Equal(t, "read by worker front", p.frontMarks.required+" "+p.workerMarks.required)
	_, seen := catalog.Tenants.Get(p.front.catalog.Snapshot(), "made")
	assert.True(t, seen)

	for query, refusal := range map[string]string{"b=1;c": "the query is malformed", "b=1&b=2": "may be given only once"} {
		_, text = call(t.Context(), p.public, "a", "PUT /x?"+query, nil)
		assert.Contains(t, text, refusal)
	}
	_, text = call(t.Context(), p.private, "a", "PUT /x", nil)
	assert.Contains(t, text, "only the coordinator")
	p.private.Close()
	header, text = call(t.Context(), p.public, "a", "PUT /x", nil)
	assert.Contains(t, text, api.CodeUnavailable)
	assert.NotEmpty(t, header.Get("Retry-After"))
}

func TestARefusalReachesACallerWhoseBodyHasStalled(t *testing.T) {
	p := newPair(t, func(worker *Router) {
		worker.JSON("PUT /", api.ScopeRegions, func(r *Request) (any, error) { return r.ReadBody(10) })
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	body, feed := io.Pipe()
	context.AfterFunc(ctx, func() { _ = feed.Close() })
	go feed.Write(make([]byte, 300<<10)) //nolint:errcheck // it ends with ctx
	_, text := call(ctx, p.public, "a", "PUT /", body)
	assert.Contains(t, text, api.CodeTooLarge)
}

func TestAFullWorkerHoldsUpNoCheckAndItsReadsEndWithTheirCallers(t *testing.T) {
	arrived, ended := make(chan bool, maxOpen+1), make(chan bool, maxOpen+1)
	p := newPair(t, func(worker *Router) {
		worker.Stream("GET /read", api.ScopeAudit, func(_ http.ResponseWriter, r *Request) error {
			return r.Aside(func() error {
				arrived <- true
				<-r.Context().Done()
				ended <- true
				return r.Context().Err()
			})
		})
	})
	p.front.JSON("GET /ask", api.ScopeCheck, func(*Request) (any, error) { return "asked", nil })
	p.front.JSON("GET /status", api.ScopeMonitor, func(*Request) (any, error) { return "well", nil })
	callers, leave := context.WithCancel(t.Context())
	defer leave()
	for range maxOpen {
		go call(callers, p.public, "operator", "GET /read", nil)
		<-arrived
	}
	for route, want := range map[string]string{"GET /read": "256 requests open", "GET /ask": "asked", "GET /status": "well"} {
		_, text := call(t.Context(), p.public, "operator", route, nil)
		assert.Contains(t, text, want)
	}
	leave()
	for range maxOpen {
		select {
		case <-ended:
		case <-time.After(time.Minute):
			require.Fail(t, "a read outlived its caller")
		}
	}
}

func TestNoMoreRequestsAreWithTheWorkerThanThereAreFilesFor(t *testing.T) {
	const most = 8
	var stalled, answered atomic.Int32
	p := newPairFor(t, most, func(worker *Router) {
		worker.Stream("GET /stall", Public, func(_ http.ResponseWriter, r *Request) error {
			return r.Aside(func() error {
				stalled.Add(1)
				defer stalled.Add(-1)
				<-r.Context().Done()
				return r.Context().Err()
			})
		})
		worker.JSON("GET /read", api.ScopeAudit, func(*Request) (any, error) { return "a page", nil })
	})
	callers, leave := context.WithCancel(t.Context())
	defer leave()
	for range 4 * most {
		go func() {
			call(callers, p.public, "", "GET /stall", nil)
			answered.Add(1)
		}()
	}
	require.Eventually(t, func() bool {
		now := stalled.Load()
		return now > 0 && now <= most && now+answered.Load() == 4*most
	}, 30*time.Second, time.Millisecond)
	_, text := call(t.Context(), p.public, "a", "GET /read", nil)
	assert.Contains(t, text, "a page")
}

func TestATenantIsPacedOnTheRoutesThatStayBesideTheChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := newRouter(t)
		rt.Forward(newRouter(t), nil, "", nil, 1)
		rt.JSON("GET /", AnyKey, func(*Request) (any, error) { return "done", nil })
		timeFor := func(key string) time.Duration {
			began := time.Now()
			for range 3 * besideChecks {
				rt.ServeHTTP(httptest.NewRecorder(), request(t.Context(), key, "GET /", nil))
			}
			return time.Since(began).Round(time.Second)
		}
		assert.Equal(t, []time.Duration{2 * time.Second, 2 * time.Second, 0}, []time.Duration{timeFor("a"), timeFor("b"), timeFor("operator")})
	})
}

package web

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/buffers"
	"regioncheck/internal/base/fair"
)

// Every request holds its body and its answer in one pool. Every request with an API key, except
// an ask for challenges, also runs in one of its tenant's turns. docs/limits.md has the reasons.
const (
	transitBytes = 384 << 20
	// requestBytes stands for a request's goroutine, headers and buffers.
	requestBytes = 16 << 10
	// maxOpen bounds one tenant's requests that run in turns, audit tails included.
	maxOpen  = 256
	turnWait = 5 * time.Second
	// operatorTurns are apart from the tenants', so that the operator can always act.
	operatorTurns = 4
)

// limits are shared by all of a router's requests.
type limits struct {
	transit           *fair.Pool
	tenants, operator *fair.Turns
	large             queues
	open              sync.Map // an API key's tenant to *atomic.Int32
}

func newLimits() *limits {
	cores := runtime.GOMAXPROCS(0)
	each := min(max(cores/4, 1), 4)
	return &limits{
		large:    queues{owners: map[string]*queue{}},
		transit:  fair.NewPool(transitBytes),
		tenants:  fair.NewTurns(fair.Limits{Each: each, All: 2 * each, Cores: max(float64(cores)/8, 0.25), Burst: 4 * time.Second, Least: time.Millisecond / 2}),
		operator: fair.NewTurns(fair.Limits{Each: operatorTurns, All: operatorTurns, Cores: operatorTurns, Burst: time.Minute}),
	}
}

// TenantTurns returns the turns that tenants' requests run in, for work done on their behalf.
func (rt *Router) TenantTurns() *fair.Turns { return rt.limits.tenants }

func overloaded(format string, args ...any) *api.Problem {
	return api.RetryLater(api.CodeOverloaded, time.Second+rand.N(time.Second), fmt.Sprintf(format, args...))
}

func evicted() *api.Problem {
	return overloaded("this coordinator holds too many unfinished requests, and yours take the most room")
}

// exchange is a request's share of the limits. It collects the answer, so that a caller who is
// slow to read it holds only its bytes.
type exchange struct {
	limits  *limits
	writer  http.ResponseWriter
	cancel  context.CancelFunc
	holding *fair.Holding
	owner   string
	open    *atomic.Int32 // nil unless it runs in turns
	endTurn func()        // nil outside a turn
	status  int
	answer  *bytes.Buffer // nil until it is written, so that a request which waits holds none

	mu                     sync.Mutex // guards the rest, which evict uses
	evicted, sending, done bool
}

func (e *exchange) Header() http.Header         { return e.writer.Header() }
func (e *exchange) WriteHeader(status int)      { e.status = status }
func (e *exchange) Write(p []byte) (int, error) { return e.buffer().Write(p) }

func (e *exchange) buffer() *bytes.Buffer {
	if e.answer == nil {
		e.answer = buffers.Get()
	}
	return e.answer
}

// holdFor moves the request to an owner's share of the pool.
func (e *exchange) holdFor(owner string) error {
	if e.holding != nil {
		e.holding.Release()
	}
	if e.owner, e.holding = owner, e.limits.transit.Hold(owner, e.evict); !e.holding.Grow(requestBytes) {
		return evicted()
	}
	return nil
}

// Source names the host at a network address, or for IPv6 its /64.
func Source(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if ip := net.ParseIP(host); ip != nil && ip.To4() == nil {
		return ip.Mask(net.CIDRMask(64, 128)).String()
	}
	return host
}

func (e *exchange) evict() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.done {
		return
	}
	e.evicted = true
	e.cancel()
	// If a deadline cannot be set, the server's own holds.
	control, past := http.NewResponseController(e.writer), time.Unix(1, 0)
	if _ = control.SetReadDeadline(past); e.sending {
		_ = control.SetWriteDeadline(past)
	}
}

// unlessEvicted runs do, or returns the refusal of a request that has been evicted.
func (e *exchange) unlessEvicted(do func()) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.evicted {
		return evicted()
	}
	do()
	return nil
}

// admit counts the request against its key's tenant, and waits for its turn.
func (r *Request) admit() error {
	open, _ := r.exchange.limits.open.LoadOrStore(r.Key.Tenant, new(atomic.Int32))
	if r.exchange.open = open.(*atomic.Int32); r.exchange.open.Add(1) > maxOpen {
		return overloaded("a tenant may have %d requests open at a coordinator, apart from checks", maxOpen)
	}
	return r.takeTurn()
}

func (r *Request) turns() *fair.Turns {
	if r.Key.Tenant == "" {
		return r.exchange.limits.operator
	}
	return r.exchange.limits.tenants
}

func (r *Request) takeTurn() (err error) {
	ctx, cancel := context.WithTimeout(r.Context(), turnWait)
	defer cancel()
	if r.exchange.endTurn, err = r.turns().Take(ctx, r.Key.Tenant); err != nil {
		return overloaded("this tenant's other requests have used its share of the coordinator, and checks come first")
	}
	return nil
}

func (e *exchange) leaveTurn() (had bool) {
	if had = e.endTurn != nil; had {
		e.endTurn()
		e.endTurn = nil
	}
	return had
}

// Aside gives up the request's turn while it waits for something, and then takes another. Whatever
// is large must be fetched in a turn, since only turns bound the memory for it.
func (r *Request) Aside(wait func() error) error {
	had := r.exchange.leaveTurn()
	if err := wait(); err != nil || !had {
		return err
	}
	return r.takeTurn()
}

// Elsewhere is Aside for a JSON route's long work in another process. The work ends only when the
// caller leaves, and its CPU time is charged once the request is answered.
func (r *Request) Elsewhere(work func(context.Context) (cpu time.Duration, err error)) error {
	return r.Aside(func() error {
		cpu, err := work(r.untimed)
		r.cleanups = append(r.cleanups, func() { r.turns().Charge(r.Key.Tenant, cpu) })
		r.startClock()
		return err
	})
}

// send sends what the route wrote, or the problem that err stands for.
func (e *exchange) send(err error) {
	e.leaveTurn()
	if err == nil && e.buffer().Cap() > requestBytes && !e.holding.Grow(int64(e.answer.Cap())) {
		err = evicted()
	}
	if refusal := e.unlessEvicted(func() { e.sending = true }); refusal != nil {
		err = refusal
	}
	if err != nil {
		e.answer = new(bytes.Buffer) // small, since no room is held for it
		e.Header().Del("Content-Encoding")
		writeProblem(e, ProblemOf(err))
	}
	e.Header().Set("Content-Length", strconv.Itoa(e.answer.Len()))
	e.writer.WriteHeader(cmp.Or(e.status, http.StatusOK))
	_, _ = e.writer.Write(e.answer.Bytes()) // A caller that has gone needs no answer.
	buffers.Put(e.answer)
}

func (e *exchange) end() {
	e.leaveTurn()
	e.mu.Lock()
	e.done = true
	e.mu.Unlock()
	e.cancel()
	e.holding.Release()
	if e.open != nil {
		e.open.Add(-1)
	}
}

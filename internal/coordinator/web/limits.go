package web

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/buffers"
	"regioncheck/internal/base/fair"
)

// docs/limits.md has the reasons for these.
const (
	// transitBytes is for the bodies and answers of all requests.
	transitBytes = 384 << 20
	// requestBytes stands for a request's goroutine, headers and buffers.
	requestBytes = 16 << 10
	// MaxUnreadBytes is how much of a request's body HTTP/2 may hold before its route reads any.
	MaxUnreadBytes = 256 << 10
	// maxOpen bounds one tenant's requests, apart from checks.
	maxOpen  = 256
	turnWait = 5 * time.Second
	// besideChecks is how many requests a second a tenant may make of the few routes that cannot be forwarded.
	besideChecks = 50
)

// limits are shared by all of a router's requests.
type limits struct {
	// customers has the number of open requests of each tenant and label.
	customers sync.Map
	transit   *fair.Pool
	// turns share the worker among tenants. They are nil in the process that forwards to it.
	turns   *fair.Turns
	large   queues
	tenants sync.Map // an API key's tenant to *tenant
	// sending, if set, adds to the headers of each answer.
	sending func(http.Header)
}

type tenant struct {
	open atomic.Int32
	pace *rate.Limiter
}

func newLimits() *limits {
	return &limits{large: queues{owners: map[string]*bodyQueue{}}, transit: fair.NewPool(transitBytes), turns: fair.NewTurns(fair.Limits{Each: 2, All: 16})}
}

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
	unread  int64 // what HTTP/2 may hold of its body
	http1   bool
	tenant  *tenant // nil unless it counts as open
	sent    bool    // the route has streamed its answer
	taken   bool    // a Service has its calls
	endTurn func()  // nil outside a turn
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

// holdFor moves the request to an owner's share of a pool.
func (e *exchange) holdFor(pool *fair.Pool, owner string) error {
	if e.holding != nil {
		e.holding.Release()
	}
	if e.owner, e.holding = owner, pool.Hold(owner, e.evict); !e.holding.Grow(requestBytes + e.unread) {
		return evicted()
	}
	return nil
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

// admit counts the request against its key's tenant, and waits until it may run.
func (r *Request) admit(forwarded bool) error {
	e := r.exchange
	if r.Held() {
		if err := r.admitCustomer(); err != nil {
			return err
		}
	}
	known, _ := e.limits.tenants.LoadOrStore(r.share(), &tenant{pace: rate.NewLimiter(besideChecks, besideChecks)})
	switch e.tenant = known.(*tenant); {
	case e.tenant.open.Add(1) > maxOpen && (forwarded || r.Key.Tenant != ""):
		return overloaded("a tenant may have %d requests open at a coordinator, apart from checks", maxOpen)
	case e.limits.turns != nil:
		return r.takeTurn()
	case forwarded || r.Key.Tenant == "":
		return nil
	}
	return e.tenant.pace.Wait(r.Context())
}

func (r *Request) takeTurn() (err error) {
	ctx, cancel := context.WithTimeout(r.Context(), turnWait)
	defer cancel()
	if r.exchange.endTurn, err = r.exchange.limits.turns.Take(ctx, r.share()); err != nil {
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

// Untimed is Aside for a JSON route's long work, which ends only when the caller leaves.
func (r *Request) Untimed(work func(context.Context) error) error {
	return r.Aside(func() error {
		defer r.startClock()
		return work(r.untimed)
	})
}

// send sends what the route wrote, or the problem that err stands for.
func (e *exchange) send(err error) {
	if e.leaveTurn(); e.sent {
		return
	}
	if err == nil && e.buffer().Cap() > requestBytes && !e.holding.Grow(int64(e.answer.Cap())) {
		err = evicted()
	}
	if refusal := e.unlessEvicted(func() { e.sending = true }); refusal != nil {
		err = refusal
		if e.http1 { // The read that evict ended would cancel each later request on the connection, whoever's it is.
			e.Header().Set("Connection", "close")
		}
	}
	if err != nil {
		e.answer = new(bytes.Buffer) // small, since no room is held for it
		e.Header().Del("Content-Encoding")
		writeProblem(e, ProblemOf(err))
	}
	if e.limits.sending != nil {
		e.limits.sending(e.Header())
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
	if e.tenant != nil {
		e.tenant.open.Add(-1)
	}
}

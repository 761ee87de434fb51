package web

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/protocol/quickjson"
)

// A Call is one ask, preparation or submission. It came alone, in a batch or on a stream, and must get one answer.
type Call struct {
	*Caller
	Arrived time.Time
	body    []byte
	id      uint64
}

// A Caller is a request or a stream. Its functions are safe for concurrent use.
type Caller struct {
	// Context ends when the caller leaves.
	Context context.Context
	// Tenant is empty for a call that needs no API key.
	Tenant, Address string
	// KeyHash is that of its API key.
	KeyHash string
	// Flush sends the answers that have been given. It never blocks.
	Flush func()

	answer     func(call Call, value any, err error)
	refuseLate func(call Call, err error, delay time.Duration)
}

// Decode reads the call's JSON into a value that is zero.
func (c Call) Decode(value any) error {
	if len(c.body) > api.MaxCheckBytes {
		return api.Refuse(api.CodeTooLarge, "the item is over the limit of %d bytes", api.MaxCheckBytes)
	}
	if quickjson.Read(c.body, value) {
		return nil
	}
	return Unmarshal(c.body, value)
}

// Answer gives the call its answer, which may wait for Flush. It never blocks.
func (c Call) Answer(value any, err error) { c.answer(c, value, err) }

// RefuseLate slows the caller, by holding back a refusal for up to so long. It never blocks, and delays no call that succeeds.
func (c Call) RefuseLate(err error, delay time.Duration) { c.refuseLate(c, err, delay) }

// AnswerApart answers a call with the result of work that may block, for as long as a request may.
func (c Call) AnswerApart(work func(context.Context) (any, error)) {
	ctx, cancel := context.WithTimeout(c.Context, requestTimeout)
	defer cancel()
	c.Guard(func() { c.Answer(work(ctx)) })
	c.Flush()
}

// Flush sends the answers to some calls, in one message for each stream.
func Flush(calls []Call) {
	for _, call := range calls {
		call.Flush()
	}
}

// A Service answers calls of one kind, whatever carries them.
type Service struct {
	// Word names its calls on a stream, and Path is its route.
	Word, Path string
	// Scope is Public or api.ScopeCheck.
	Scope api.Scope
	// Take queues some calls of one caller, or refuses them all. It must not block.
	Take func([]Call) error
	// Refused, if set, is told of calls that were refused before Take, as all with an API key are while the ledger is down.
	// A batch that was not read is one call. The tenant is the key's as last known, or empty.
	Refused func(tenant string, err error, calls int)
}

// Calls adds a route and a batch route for each service, and the stream that carries them all. Busy streams are read
// in the queue's turns. Their pings ask ready.
func (rt *Router) Calls(turns *queue.Queue, ready func() error, services ...Service) {
	for _, service := range services {
		rt.addCalls("POST "+service.Path, service, func(r *Request) (any, error) {
			body, err := r.readJSON(api.MaxCheckBytes)
			if err != nil {
				return nil, err
			}
			answers, err := r.call(service, [][]byte{body})
			if err != nil {
				return nil, err
			}
			return answers[0].Value, answers[0].Err
		})
		rt.addCalls("POST "+service.Path+"/batch", service, func(r *Request) (any, error) {
			bodies, err := r.DecodeList(api.MaxBatch, api.MaxBatch*(api.MaxCheckBytes+1)+1)
			if err != nil {
				return nil, err
			}
			answers, err := r.call(service, bodies)
			results := make([]api.Result[any], len(answers))
			for i := range answers {
				if a := &answers[i]; a.Err == nil {
					results[i].OK = &a.Value
				} else {
					results[i].Problem = ProblemOf(a.Err)
				}
			}
			return results, err
		})
	}
	rt.addStream(turns, ready, services)
}

func (rt *Router) addCalls(pattern string, service Service, handle func(r *Request) (any, error)) {
	refused := func(r *http.Request, err error) { rt.tellRefused(service, r, err, 1) }
	rt.add(pattern, route{scope: service.Scope, pool: rt.limits.transit, handle: withJSON(handle), refused: refused})
}

func (rt *Router) tellRefused(service Service, r *http.Request, err error, calls int) {
	if service.Refused != nil {
		service.Refused(rt.lastKnownTenant(r), err, calls)
	}
}

func (r *Request) call(service Service, bodies [][]byte) ([]Answer, error) {
	if err := r.NeedTenant(); err != nil && service.Scope != Public {
		return nil, err
	}
	r.exchange.taken = true
	return service.Await(Caller{Context: r.Context(), Tenant: r.Tenant, KeyHash: r.KeyHash, Address: fair.Source(r.RemoteAddr)}, bodies)
}

// An Answer is what a call got.
type Answer struct {
	Value any
	Err   error
}

// Await makes a call of each body, and returns when all have been answered.
func (s Service) Await(from Caller, bodies [][]byte) ([]Answer, error) {
	if len(bodies) == 0 {
		return nil, nil
	}
	var (
		open   sync.WaitGroup
		delay  atomic.Int64
		served atomic.Bool
	)
	calls, answers, now := make([]Call, len(bodies)), make([]Answer, len(bodies)), time.Now()
	from.Flush = func() {}
	from.refuseLate = func(call Call, err error, d time.Duration) {
		delay.Store(int64(d))
		call.Answer(nil, err)
	}
	from.answer = func(call Call, value any, err error) {
		if answers[call.id] = (Answer{value, err}); err == nil {
			served.Store(true)
		}
		open.Done()
	}
	for i, body := range bodies {
		calls[i] = Call{&from, now, body, uint64(i)}
	}
	open.Add(len(calls))
	if err := s.Take(calls); err != nil {
		return nil, err
	}
	if open.Wait(); delay.Load() > 0 && !served.Load() {
		_ = sleep.For(from.Context, time.Duration(delay.Load())) // A caller that has left needs no slowing.
	}
	return answers, nil
}

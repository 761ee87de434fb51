package web

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/base/buffers"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/protocol/calls"
	"regioncheck/internal/protocol/quickjson"
)

const (
	// A stream is charged streamBytes for its buffers, and for each open call its body and callBytes, which stand for its
	// work and its answer. Answers that the client has not taken are charged too. It is not read while its open calls take
	// more than maxOpenBytes.
	streamBytes, callBytes, maxOpenBytes = 128 << 10, 4 << 10, 64 << 20
	// holdAgain is how soon a stream asks again for room that the pool has refused.
	holdAgain = 5 * time.Millisecond
	// byeGrace is how long a stream's open calls get to finish when the coordinator stops.
	byeGrace = 2 * time.Second
)

// streams lets a router end its streams, which http.Server no longer knows of.
type streams struct {
	ending context.Context
	end    context.CancelFunc
	open   *semaphore.Weighted // Each stream holds one of allStreams.
}

const allStreams = math.MaxInt64

// EndStreams tells the client of each stream to leave, and returns when all have left or been cut off.
func (rt *Router) EndStreams() {
	rt.streams.end()
	_ = rt.streams.open.Acquire(context.Background(), allStreams) // fails only if the context ends
	rt.streams.open.Release(allStreams)
}

// A stream is one WebSocket that carries calls. Its request's goroutine reads it, and whoever has an answer writes it.
type stream struct {
	router   *Router
	request  *Request
	services []Service
	ready    func() error
	socket   *socket
	conn     *websocket.Conn

	// Only the reader uses these.
	public, keyed *Caller
	key           *Request // nil until the key has been accepted
	held          int64    // of the pool for transit

	open  atomic.Int64  // the charge for calls that have no answer yet
	freed chan struct{} // says that open has fallen

	mu      sync.Mutex
	answers *bytes.Buffer // nil while there are none
	late    []func()      // refusals that are held back
}

func (rt *Router) addStream(turns *queue.Queue, ready func() error, services []Service) {
	rt.Stream("GET "+calls.Path, Public, func(_ http.ResponseWriter, r *Request) error {
		socket, ok := r.Context().Value(socketKey{}).(*socket)
		if !ok || r.ProtoMajor != 1 || !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
			return api.Refuse(api.CodeBadRequest, "this route is a WebSocket: use HTTP/1.1, and have any proxy pass the headers Upgrade and Connection")
		}
		if !slices.Contains(strings.FieldsFunc(r.Header.Get("Sec-WebSocket-Protocol"), isListSeparator), calls.Subprotocol) {
			return api.Refuse(api.CodeBadRequest, "ask for the subprotocol %s", calls.Subprotocol)
		}
		_ = rt.streams.open.Acquire(context.Background(), 1) // fails only if the context ends
		defer rt.streams.open.Release(1)
		r.exchange.sent = true
		conn, err := websocket.Accept(r.exchange.writer, r.Request, &websocket.AcceptOptions{Subprotocols: []string{calls.Subprotocol}})
		if err == nil { // Otherwise it has answered.
			s := &stream{router: rt, request: r, services: services, ready: ready, socket: socket, conn: conn, freed: make(chan struct{}, 1)}
			s.serve(turns)
		}
		return nil
	})
}

func isListSeparator(r rune) bool { return r == ',' || r == ' ' }

func (s *stream) serve(turns *queue.Queue) {
	hangUp := s.request.exchange.cancel
	context.AfterFunc(s.request.Context(), func() { _ = s.socket.Close() })
	s.public = s.newCaller(nil)
	s.conn.SetReadLimit(calls.MaxMessageBytes)
	s.socket.stream(turns, func() {
		s.flush()
		s.awaitOpen(maxOpenBytes)
		s.hold(0)
	})
	defer context.AfterFunc(s.router.streams.ending, func() {
		s.put(calls.Bye, 0, struct{}{})
		s.flush()
		time.AfterFunc(byeGrace, hangUp)
	})()
	for s.read() {
	}
	s.socket.reader.Leave()
	hangUp()
	_ = s.conn.CloseNow()
	s.awaitOpen(0) // Their memory is charged until they end.
}

func (s *stream) awaitOpen(most int64) {
	for s.open.Load() > most {
		s.socket.reader.Leave()
		<-s.freed
	}
}

// hold charges the stream, and so many bytes more, to its owner's share of the memory for transit. The pool may refuse
// for a moment while it evicts others. The charge then waits for the next read, since only the stream's own eviction may end it.
func (s *stream) hold(more int64) (held bool) {
	holding, charge := s.request.exchange.holding, streamBytes+s.open.Load()+s.socket.untaken.Load()+more
	holding.Touch()
	if held = holding.Grow(charge - s.held); held {
		s.held = charge
	}
	return held
}

// holdAhead charges for a message of many calls before they are read, since each one's answer may be far longer than it is.
// It reports false if the stream ends first.
func (s *stream) holdAhead(message []byte) bool {
	charge := int64(bytes.Count(message, []byte("\n"))) * callBytes
	for charge > streamBytes && !s.hold(charge) {
		s.socket.reader.Leave()
		if sleep.For(s.request.Context(), holdAgain) != nil {
			return false
		}
	}
	return true
}

// read gives one message's calls to their services, and reports whether the stream goes on.
func (s *stream) read() bool {
	_, message, err := s.conn.Reader(context.Background()) // The socket has the deadlines.
	if err != nil {
		return false
	}
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	if _, err := buffer.ReadFrom(message); err != nil || !s.holdAhead(buffer.Bytes()) {
		return false
	}
	now, batches := time.Now(), make([][]Call, len(s.services))
	for line := range bytes.Lines(bytes.Clone(buffer.Bytes())) {
		word, id, body, err := calls.Parse(line)
		if err != nil {
			_ = s.conn.Close(websocket.StatusPolicyViolation, err.Error())
			return false
		}
		switch i := slices.IndexFunc(s.services, func(service Service) bool { return service.Word == string(word) }); {
		case i >= 0:
			batches[i] = append(batches[i], Call{Arrived: now, body: body, id: id})
		case string(word) != calls.Ping:
			s.put(calls.Problem, id, api.Refuse(api.CodeNotFound, "there is no call %.40q", word))
		default:
			s.pong(id)
		}
	}
	for i, batch := range batches {
		if len(batch) > 0 {
			s.give(s.services[i], batch)
		}
	}
	return true
}

func (s *stream) pong(id uint64) {
	if err := s.ready(); err != nil {
		s.put(calls.Problem, id, Unavailable(err.Error()))
	} else {
		s.put(calls.OK, id, struct{}{})
	}
}

func (s *stream) give(service Service, batch []Call) {
	from, err := s.public, error(nil)
	if service.Scope != Public {
		if err = s.authorize(); err == nil {
			from = s.keyed
		} else {
			s.router.tellRefused(service, s.request.Request, err, len(batch))
		}
	}
	var charge int64
	for i := range batch {
		batch[i].Caller, charge = from, charge+batch[i].charge()
	}
	if s.open.Add(charge); err == nil {
		err = service.Take(batch)
	}
	if err != nil {
		for _, call := range batch {
			call.Answer(nil, err)
		}
	}
}

func (c Call) charge() int64 { return int64(len(c.body)) + callBytes }

// authorize checks the key that the stream was opened with, as it would be checked for a new request.
func (s *stream) authorize() error {
	if s.key != nil {
		return s.key.KeyHolds()
	}
	s.socket.reader.Leave() // It may ask the ledger.
	key, err := s.router.authorize(s.request.Request, api.ScopeCheck)
	if err == nil {
		err = key.NeedTenant()
	}
	if err != nil {
		return err
	}
	s.key, s.keyed, s.held = key, s.newCaller(key), 0
	return s.request.exchange.holdFor(s.router.limits.transit, "tenant "+key.Key.Tenant)
}

// newCaller returns the caller of the calls that need the key, or with nil of the others.
func (s *stream) newCaller(key *Request) *Caller {
	from := &Caller{Context: s.request.Context(), Address: fair.Source(s.request.RemoteAddr), Flush: s.flush, refuseLate: s.refuseLate}
	if key != nil {
		from.Tenant, from.KeyHash = key.Tenant, key.KeyHash
	}
	from.answer = func(call Call, value any, err error) {
		if err == nil && key != nil { // It may have been revoked while the call waited.
			err = key.KeyHolds()
		}
		if err == nil {
			s.put(calls.OK, call.id, value)
		} else {
			s.put(calls.Problem, call.id, ProblemOf(err))
		}
		s.open.Add(-call.charge())
		select {
		case s.freed <- struct{}{}:
		default:
		}
	}
	return from
}

// refuseLate gives all the refusals that are held back when the first is due. A timer and a write for each would cost
// more than serving them.
func (s *stream) refuseLate(call Call, err error, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.late = append(s.late, func() { call.Answer(nil, err) }); len(s.late) > 1 {
		return
	}
	go func() {
		_ = sleep.For(s.request.Context(), delay) // A stream that has ended must give its memory back at once.
		s.mu.Lock()
		due := s.late
		s.late = nil
		s.mu.Unlock()
		for _, refuse := range due {
			refuse()
		}
		s.flush()
	}()
}

// put adds a line to the next message.
func (s *stream) put(word string, id uint64, value any) {
	body := buffers.Get()
	defer buffers.Put(body)
	// A problem's detail may quote bytes of the call that are not UTF-8.
	if err := quickjson.Write(body, value, jsontext.AllowInvalidUTF8(true)); err != nil {
		s.put(calls.Problem, id, ProblemOf(err))
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers == nil {
		s.answers = buffers.Get()
	}
	s.answers.Write(calls.Append(s.answers.AvailableBuffer(), word, id, body.Bytes()))
}

func (s *stream) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers == nil {
		return
	}
	s.socket.together(func() {
		_ = s.conn.Write(context.Background(), websocket.MessageText, s.answers.Bytes()) // The reader sees a broken connection too.
	})
	buffers.Put(s.answers)
	s.answers = nil
}

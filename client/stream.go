package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/protocol/calls"
	"regioncheck/internal/protocol/quickjson"
)

const (
	// A stream counts time in ticks, so that a stall of this process does not pass for silence of the coordinator.
	tick = 250 * time.Millisecond
	// A stream is pinged every pingEvery, and closed when it has had no call for idleFor.
	idleFor = 30 * time.Second
	// quietAfter is long enough that a call on another stream is likely to do better.
	quietAfter = 2 * tick
	// moveWhenFull is the least age of a stream that leaves an overloaded coordinator, so that handshakes add little to the load.
	moveWhenFull = 5 * time.Second
	// upgradeTimeout is a proxy's time to get the upgrade from a coordinator, which may be frozen.
	upgradeTimeout = 2 * checkTimeout
	// plainFor is how long a URL that refused a stream gets plain requests. After a proxy's 5xx it is plainBriefly, since
	// that may also mean that a coordinator is restarting.
	plainFor, plainBriefly = time.Minute, 2 * time.Second
	// maxAnswerBytes is far more than a coordinator puts in one message.
	maxAnswerBytes = 64 << 20
	longestLine    = api.MaxCheckBytes + 32
	// A stream with busyStream unanswered calls sends once in a turn, since a message costs both ends more than a call in it does.
	busyStream, turn = 8, time.Millisecond
)

var (
	errNoStream    = errors.New("the coordinator, or a proxy before it, does not take streams")
	errProxyFailed = fmt.Errorf("%w for now", errNoStream)
	errClosed      = errors.New("the stream to the coordinator was closed")
)

// A stream carries calls to one coordinator. Those that are made while a message is being written share the next.
type stream struct {
	*streams
	lanes *lanes
	base  string
	ctx   context.Context
	end   context.CancelCauseFunc
	wake  chan struct{} // for the writer

	unsent []*call
	open   map[uint64]*call
	lastID uint64
	// holding says that the writer is waiting for the turn to end.
	holding bool
	// A stream that is opened beside others is proven once trial, a ping, has succeeded. Any other is once it has connected.
	trial *call
	// It is quiet while a call has waited for quietAfter with no word from the coordinator.
	proven, quiet, retired bool
	// These are times since the stream connected.
	now, heardAt, usedAt time.Duration
}

type call struct {
	id     uint64
	word   string
	body   []byte
	answer any // which the reader fills, unless it is nil
	madeAt time.Duration
	done   chan error
}

// call fills the answer, or returns the coordinator's problem, or errNoStream. After an error the answer must be left alone.
//
// What has reset one stream may have reset the others too, and the caller repeats a call only once. So a break is reported only when no
// proven stream is left, and that repeat goes on a new connection. For silence there is endQuiet.
func (all *streams) call(ctx context.Context, base, word string, body []byte, answer any) error {
	for repeats := 0; ; repeats++ {
		err := all.callOnce(ctx, base, word, body, answer)
		if !errors.Is(err, errBroken) || errors.Is(err, context.DeadlineExceeded) || repeats == mostLanes || !all.hasProven(base) {
			return err
		}
	}
}

func (all *streams) callOnce(ctx context.Context, base, word string, body []byte, answer any) error {
	all.mu.Lock()
	s := all.choose(base)
	if s == nil {
		all.mu.Unlock()
		return errNoStream
	}
	c := s.add(word, body)
	c.answer, s.usedAt = answer, s.now
	all.mu.Unlock()
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done():
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if delete(s.open, c.id); errors.Is(context.Cause(ctx), errSilent) {
		s.retire()
		s.end(errSilent) // A new connection is quicker than TCP to notice a healed network.
	}
	return context.Cause(ctx)
}

// add needs mu.
func (s *stream) add(word string, body []byte) *call {
	s.lastID++
	c := &call{id: s.lastID, word: word, body: body, madeAt: s.now, done: make(chan error, 1)}
	s.open[c.id], s.unsent = c, append(s.unsent, c)
	s.wakeWriter()
	return c
}

// wakeWriter does so if there is a call that should not wait. It needs mu.
func (s *stream) wakeWriter() {
	if len(s.unsent) > 0 && (!s.holding || !s.busy()) {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// busy reports whether the coordinator has so many of the stream's calls that it will not miss the unsent ones. It needs mu.
func (s *stream) busy() bool {
	return len(s.open)-len(s.unsent) >= max(busyStream, 2*len(s.unsent))
}

// finish needs mu.
func (s *stream) finish(c *call, err error) {
	delete(s.open, c.id)
	c.done <- err
}

// shouldMove reports whether a new stream is worth its cost. Behind a load balancer, it may reach a coordinator that can serve.
func (s *stream) shouldMove(p *api.Problem) bool {
	return p.Code == api.CodeUnavailable && s.now >= pingEvery || s.oneURL && onlyThisIsFull(p) && s.now >= moveWhenFull
}

// retire sends later calls to a new stream, and ends this one if it has no open call. It needs mu.
func (s *stream) retire() {
	s.retired, s.lanes.streams = true, slices.DeleteFunc(s.lanes.streams, func(other *stream) bool { return other == s })
	if len(s.open) == 0 {
		s.end(errClosed)
	}
}

// run is the stream's whole life. When that ends, so do its open calls.
func (s *stream) run() {
	began, trusting := time.Now(), s.transport.get()
	conn, err := s.connect(trusting)
	if err == nil {
		defer func() { _ = conn.CloseNow() }()
		s.mu.Lock()
		if s.trial == nil {
			s.lanes.prove(s)
		}
		s.mu.Unlock()
		go func() { s.end(s.read(conn)) }()
		go func() { s.end(s.write(conn)) }()
		// A network that was slow to connect needs as long for an answer.
		s.watch(checkTimeout+time.Since(began), trusting)
		err = fmt.Errorf("%w: %w", errBroken, context.Cause(s.ctx))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, errProxyFailed) && len(s.lanes.streams) <= 1 {
		s.lanes.plainUntil = time.Now().Add(plainBriefly)
	} else if errors.Is(err, errNoStream) && !errors.Is(err, errProxyFailed) {
		s.lanes.plainUntil = time.Now().Add(plainFor)
	}
	for _, c := range s.open {
		s.finish(c, err)
	}
	s.retire()
}

// connect makes the stream's connection. With one URL nothing else would end a handshake that hangs, as one does that a
// load balancer has passed to a frozen coordinator. So others are tried beside it, until the upgrade has been
// sent, which has its own short limit.
func (s *stream) connect(trusting *http.Transport) (*socket, error) {
	if !s.oneURL {
		return s.dial(s.ctx, trusting)
	}
	var upgrading atomic.Bool
	traced := httptrace.WithClientTrace(s.ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { upgrading.Store(true) }})
	return redial(traced, (*socket).CloseNow, func(ctx context.Context) (*socket, error) {
		if upgrading.Load() {
			return nil, errClosed
		}
		return s.dial(ctx, trusting)
	})
}

func (s *stream) dial(ctx context.Context, trusting *http.Transport) (*socket, error) {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, callKey{}, s.ctx), connectTimeout)
	defer cancel()
	upgrading := trusting.Clone() // It waits behind no request for a connection.
	upgrading.ResponseHeaderTimeout = upgradeTimeout
	defer upgrading.CloseIdleConnections()
	conn, response, err := dialSocket(ctx, upgrading, s.base, s.header) //nolint:bodyclose // The library does.
	switch {
	case err == nil:
		return conn, nil
	case response == nil:
		return nil, err
	case response.StatusCode == http.StatusTooManyRequests:
		return nil, decode(response, nil)
	case response.StatusCode >= http.StatusInternalServerError:
		if problem, ok := errors.AsType[*api.Problem](decode(response, nil)); ok {
			return nil, problem
		}
		return nil, errProxyFailed
	}
	return nil, errNoStream
}

// watch ends calls that have waited for timeout, and the stream when it is silent, idle or no longer needed.
func (s *stream) watch(timeout time.Duration, trusting *http.Transport) {
	var ping uint64
	var pingedAt time.Duration
	for ticks := time.Tick(tick); ; {
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
		outdated := s.transport.get() != trusting // The authorities have changed.
		s.mu.Lock()
		s.now += tick
		for _, c := range s.open {
			s.quiet = s.quiet || s.now-max(c.madeAt, s.heardAt) >= quietAfter
			if s.now-c.madeAt > timeout {
				late := fmt.Errorf("%s did not answer: %w", s.base, context.DeadlineExceeded)
				if s.heardAt > c.madeAt {
					s.finish(c, late)
				} else {
					s.retire()
					s.end(late)
					s.lanes.endQuiet(late)
				}
			}
		}
		if outdated || s.retired || s.now-s.usedAt > idleFor {
			s.retire()
		} else if s.now-pingedAt >= pingEvery && s.open[ping] == nil { // Callers may give up too soon to tell.
			if ping != 0 && s.now-pingedAt == pingEvery { // The network is no longer slow.
				timeout = min(timeout, checkTimeout+pingEvery)
			}
			ping, pingedAt = s.add(calls.Ping, []byte("{}")).id, s.now
		}
		s.mu.Unlock()
	}
}

func (s *stream) write(conn *socket) error {
	var message []byte
	turnEnd := time.NewTimer(0)
	for {
		if message = s.nextMessage(message[:0]); len(message) > 0 {
			if err := conn.send(message); err != nil {
				return err
			}
		}
		turnEnd.Stop()
		if s.hold(len(message)) {
			turnEnd.Reset(turn - time.Duration(time.Now().UnixNano())%turn) // All streams' turns end together, and wake the process once.
		}
		select {
		case <-turnEnd.C:
		case <-s.wake:
			runtime.Gosched() // Callers that are ready to run add their calls first.
		case <-s.ctx.Done():
			return nil
		}
	}
}

// hold reports whether the message that follows one of that size waits for the turn to end.
func (s *stream) hold(sent int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holding = sent > 0 && sent+longestLine <= calls.MaxMessageBytes && s.busy()
	select {
	case <-s.wake:
	default:
	}
	s.wakeWriter()
	return s.holding
}

// nextMessage appends as many unsent calls as are sure to fit. It skips those that have been given up.
func (s *stream) nextMessage(message []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := 0
	for ; taken < len(s.unsent) && len(message)+longestLine <= calls.MaxMessageBytes; taken++ {
		if c := s.unsent[taken]; s.open[c.id] != nil {
			message = calls.Append(message, c.word, c.id, c.body)
		}
	}
	s.unsent = slices.Delete(s.unsent, 0, taken)
	return message
}

// read also decodes the answers, while their bytes are at hand. That spares a copy, and callers a deep stack.
func (s *stream) read(conn *socket) error {
	var buffer bytes.Buffer
	var answered []answered
	for {
		buffer.Reset()
		_, message, err := conn.Reader(context.Background())
		if err == nil {
			_, err = buffer.ReadFrom(message)
		}
		if err == nil {
			answered, err = s.deliver(buffer.Bytes(), answered[:0])
			for _, a := range answered {
				a.done <- quickjson.Unmarshal(a.said, a.answer)
			}
			clear(answered)
		}
		if err != nil {
			return fmt.Errorf("the stream to %s ended: %w", s.base, err)
		}
	}
}

// An answered call is no longer open, and waits for what was said to be decoded.
type answered struct {
	*call
	said []byte
}

// deliver ends the calls that a message answers, but for those that it appends to toDecode.
func (s *stream) deliver(message []byte, toDecode []answered) ([]answered, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt, s.quiet = s.now, false
	for line := range bytes.Lines(message) {
		word, id, body, err := calls.Parse(line)
		if err != nil {
			return toDecode, err
		}
		switch c := s.open[id]; {
		case string(word) == calls.Bye:
			s.retire()
		case c != nil && string(word) == calls.OK && c.answer != nil:
			delete(s.open, id)
			toDecode = append(toDecode, answered{c, body})
		case c != nil && string(word) == calls.OK:
			if s.finish(c, nil); c == s.trial {
				s.lanes.prove(s)
			}
		case c != nil && string(word) == calls.Problem:
			problem := new(api.Problem)
			if err := json.Unmarshal(body, problem); err != nil {
				return toDecode, err
			}
			if s.finish(c, problem); c.word == calls.Ping || s.shouldMove(problem) {
				s.retire()
			}
		}
	}
	if s.retired {
		s.retire()
	}
	return toDecode, nil
}

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"
)

// streamWords names the calls that docs/stream.md allows on a stream, by their paths.
var streamWords = map[string]string{"/v1/challenges": "ask", "/v1/verdicts": "submit"}

// A stream is one WebSocket to one coordinator, opened with one API key.
type stream struct {
	socket *websocket.Conn

	mu   sync.Mutex
	last uint64
	open map[uint64]chan streamAnswer // nil once the stream has ended
}

type streamAnswer struct{ word, text []byte }

// A streamSlot holds a stream while it is open.
type streamSlot struct {
	mu      sync.Mutex
	stream  *stream
	opening bool
}

// stream gives the open stream, or nil while there is none. A call then goes as a plain request.
func (r *route) stream(via int, apiKey string) *stream {
	found, _ := r.streams.LoadOrStore(fmt.Sprint(via, " ", apiKey), &streamSlot{})
	slot := found.(*streamSlot)
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if !slot.opening {
		slot.opening = true
		go slot.serve(r.upgrades, r.urls[via]+"/v1/stream", apiKey)
	}
	return slot.stream
}

// serve opens a stream and reads it until it ends.
func (slot *streamSlot) serve(client *http.Client, url, apiKey string) {
	set := func(s *stream, opening bool) {
		slot.mu.Lock()
		defer slot.mu.Unlock()
		slot.stream, slot.opening = s, opening
	}
	defer set(nil, false)
	socket, _, err := websocket.Dial(context.Background(), url, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it.
		HTTPClient: client, Subprotocols: []string{"regioncheck.v1"}, HTTPHeader: http.Header{"Authorization": {"Bearer " + apiKey}},
	})
	if err != nil {
		time.Sleep(500 * time.Millisecond)
		return
	}
	socket.SetReadLimit(-1)
	s := &stream{socket: socket, open: map[uint64]chan streamAnswer{}}
	set(s, true)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go func() {
		for sleep(ctx, time.Second) {
			go s.call(ctx, "ping", []byte("{}"), &struct{}{}, &reply{})
		}
	}()
	s.read()
}

// read hands out answers until the stream fails or is silent for 3 s. The calls that are still open then end unanswered.
func (s *stream) read() {
	for {
		ctx, stop := context.WithTimeout(context.Background(), 3*time.Second)
		_, message, err := s.socket.Read(ctx)
		if stop(); err != nil {
			break
		}
		for line := range bytes.Lines(message) {
			word, rest, _ := bytes.Cut(line, []byte(" "))
			number, text, _ := bytes.Cut(rest, []byte(" "))
			id, _ := strconv.ParseUint(string(number), 10, 64)
			s.mu.Lock()
			if caller := s.open[id]; caller != nil && (string(word) == "ok" || string(word) == "problem") {
				caller <- streamAnswer{word, text}
				delete(s.open, id)
			}
			s.mu.Unlock()
		}
	}
	_ = s.socket.CloseNow()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, caller := range s.open {
		close(caller)
	}
	s.open = nil
}

// call makes one call, and notes in r how it ended.
func (s *stream) call(ctx context.Context, word string, payload []byte, answer any, r *reply) {
	answered := make(chan streamAnswer, 1)
	s.mu.Lock()
	s.last++
	id := s.last
	if s.open != nil {
		s.open[id] = answered
	}
	s.mu.Unlock()
	// The write is not given ctx, whose end would close the stream for every caller.
	if s.socket.Write(context.Background(), websocket.MessageText, fmt.Appendf(nil, "%s %d %s", word, id, payload)) != nil {
		return
	}
	var a streamAnswer
	select {
	case a = <-answered:
	case <-ctx.Done():
	case <-time.After(callTimeout):
	}
	if a.word == nil {
		return
	}
	p := problem{Status: http.StatusOK}
	if string(a.word) == "problem" {
		answer = &p
	}
	if json.Unmarshal(a.text, answer) != nil {
		p.Code = "(not JSON)"
	}
	r.Status, r.Code, r.RetryAfter = p.Status, p.Code, p.RetryAfterMs > 0
}

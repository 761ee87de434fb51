package coordload

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"

	"regioncheck/internal/protocol/calls"
	"regioncheck/lab/study/rig"
)

// pingEvery keeps a stream open at the rate 0.
const pingEvery = 20 * time.Second

// A stream speaks the client's protocol, without its goroutine for each call. One goroutine calls and flushes, and
// another reads.
type stream struct {
	conn      *websocket.Conn
	unsent    []byte
	lastID    uint64
	lastWrite time.Duration

	mu   sync.Mutex
	open map[uint64]*look
}

func dial(ctx context.Context, c *rig.Cluster, header http.Header) (*stream, error) {
	by := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Roots()}}}
	options := &websocket.DialOptions{HTTPClient: by, HTTPHeader: header, Subprotocols: []string{calls.Subprotocol}}
	conn, _, err := websocket.Dial(ctx, c.URLs[0]+calls.Path, options) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(-1)
	return &stream{conn: conn, open: map[uint64]*look{}, lastWrite: now()}, nil
}

// call queues a call whose body is the parts.
func (s *stream) call(word string, k *look, parts ...[]byte) {
	s.lastID++
	k.sent = now()
	s.mu.Lock()
	s.open[s.lastID] = k
	s.mu.Unlock()
	s.unsent = append(append(s.unsent, word...), ' ')
	s.unsent = append(strconv.AppendUint(s.unsent, s.lastID, 10), ' ')
	for _, part := range parts {
		s.unsent = append(s.unsent, part...)
	}
	s.unsent = append(s.unsent, '\n')
}

func (s *stream) flush(ctx context.Context) {
	if len(s.unsent) == 0 && now()-s.lastWrite > pingEvery {
		s.unsent = append(s.unsent, "ping 0 {}\n"...)
	}
	for rest := s.unsent; len(rest) > 0; {
		size := bytes.LastIndexByte(rest[:min(len(rest), calls.MaxMessageBytes)], '\n') + 1
		_ = s.conn.Write(ctx, websocket.MessageText, rest[:size]) // The reader sees a broken connection too.
		rest, s.lastWrite = rest[size:], now()
	}
	s.unsent = s.unsent[:0]
}

// read hands each reply to take, until the stream or ctx ends.
func (s *stream) read(ctx context.Context, take func(k *look, ok bool, body []byte)) error {
	for buffer := new(bytes.Buffer); ; buffer.Reset() {
		_, message, err := s.conn.Reader(ctx)
		if err == nil {
			_, err = buffer.ReadFrom(message)
		}
		if err != nil {
			return fmt.Errorf("a backend's stream ended: %w", err)
		}
		for line := range bytes.Lines(buffer.Bytes()) {
			word, id, body, _ := calls.Parse(line) // Such a line answers no call.
			s.mu.Lock()
			k := s.open[id]
			delete(s.open, id)
			s.mu.Unlock()
			if k != nil {
				take(k, string(word) == calls.OK, body)
			}
		}
	}
}

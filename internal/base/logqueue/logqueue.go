// Package logqueue keeps a program's work from waiting for whatever reads its log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxBytes holds the lines of a burst, or of a reader's short stall.
	maxBytes = 4 << 20
	// flushWait bounds how long a program that is ending waits for the reader.
	flushWait = time.Second
)

// A Queue passes lines on in the background. While it is full it drops them, and later logs how many.
type Queue struct {
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int
	drained chan struct{} // is set while a goroutine writes, and closes when it is done
}

// New returns a queue that writes JSON lines to a writer.
func New(to io.Writer) *Queue { return &Queue{to: to} }

// Write takes one line, and never waits or fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxBytes {
		q.dropped++
		return len(line), nil
	}
	if q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line); q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for {
		q.mu.Lock()
		lines, dropped := q.lines, q.dropped
		if q.lines, q.bytes, q.dropped = nil, 0, 0; len(lines) == 0 {
			close(q.drained)
			q.drained = nil
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		for _, line := range lines { // One at a time, since another process may share the pipe.
			_, _ = q.to.Write(line) // There is nowhere to report a reader that has gone.
		}
		if dropped > 0 {
			slog.New(slog.NewJSONHandler(q.to, nil)).Warn("dropped lines of the log, which was not being read", "lines", dropped)
		}
	}
}

// Flush waits a short time for the lines to be written.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushWait):
		}
	}
}

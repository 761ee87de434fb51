package link

// Orders and replies travel in frames, many to a write.

import (
	"bufio"
	"encoding/binary"
	"io"
	"sync"
	"time"
)

const (
	// A frame starts with the length of its body, and its order's number.
	frameHeader = 4 + 8
	// longestFrame is far above any order or reply.
	longestFrame = 1 << 20
)

// appendFrame appends a frame whose body is what the function appends.
func appendFrame(b []byte, number uint64, body func([]byte) []byte) []byte {
	start := len(b)
	b = body(binary.BigEndian.AppendUint64(append(b, 0, 0, 0, 0), number))
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-frameHeader))
	return b
}

// frameSize returns the length of the frame that b starts with, or 0 if b does not hold all of it.
func frameSize(b []byte) int {
	if len(b) < frameHeader || len(b)-frameHeader < int(binary.BigEndian.Uint32(b)) {
		return 0
	}
	return frameHeader + int(binary.BigEndian.Uint32(b))
}

func openFrame(frame []byte) (number uint64, body []byte) {
	return binary.BigEndian.Uint64(frame[4:]), frame[frameHeader:]
}

// readFrames hands over each frame, which is valid only during the call, until reading or taking one fails.
func readFrames(from io.Reader, take func(number uint64, body []byte) error) error {
	frames := bufio.NewScanner(from)
	frames.Buffer(make([]byte, 64<<10), longestFrame)
	frames.Split(func(b []byte, _ bool) (int, []byte, error) {
		if size := frameSize(b); size > 0 {
			return size, b[:size], nil
		}
		return 0, nil, nil
	})
	for frames.Scan() {
		if err := take(openFrame(frames.Bytes())); err != nil {
			return err
		}
	}
	return frames.Err()
}

// outbox writes together the frames that come soon after another. It is safe for concurrent use.
type outbox struct {
	mu      sync.Mutex
	pending []byte
	more    chan struct{}
	closed  chan struct{}
}

// newOutbox starts one that pauses for gap after each write. A write that fails shows at the reading end.
func newOutbox(to io.Writer, gap func() time.Duration) *outbox {
	o := &outbox{more: make(chan struct{}, 1), closed: make(chan struct{})}
	go func() {
		for batch := []byte(nil); ; time.Sleep(gap()) {
			select {
			case <-o.more:
			case <-o.closed:
				return
			}
			o.mu.Lock()
			batch, o.pending = o.pending, batch[:0]
			o.mu.Unlock()
			_, _ = to.Write(batch)
		}
	}()
	return o
}

// put never waits for a write.
func (o *outbox) put(number uint64, body func([]byte) []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.pending) == 0 {
		o.more <- struct{}{} // The writer took the last one before it emptied pending.
	}
	o.pending = appendFrame(o.pending, number, body)
}

func (o *outbox) close() { close(o.closed) }

// Gap is the least time between two writes to one of so many other hosts. A packet between hosts costs as much as
// dozens of the orders in it, so each host keeps to a few thousand a second. See journal/lab-lines.md.
func Gap(hosts int) time.Duration {
	return max(time.Millisecond, time.Duration(hosts)*250*time.Microsecond)
}

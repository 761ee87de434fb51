package web

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"regioncheck/internal/base/buffers"
	"regioncheck/internal/coordinator/queue"
)

const (
	// socketBytes is how much of a stream is read at once.
	socketBytes = 32 << 10
	// A stream is closed when nothing has come for silenceTimeout, or when socketBytes take sendTimeout to leave.
	silenceTimeout, sendTimeout = 2 * time.Minute, 10 * time.Second
)

// Listener makes a TCP listener's connections fit to carry streams. Its server must use ConnContext.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, raw: rawOf(conn)}
	s.sent.L = &s.mu
	return s, nil
}

type socketKey struct{}

// ConnContext is for an http.Server. It finds the Listener's connection beneath any that have a method NetConn, as TLS does.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return ConnContext(ctx, wrapper.NetConn())
	}
	return context.WithValue(ctx, socketKey{}, conn)
}

// A socket lies beneath TLS, and is a plain connection until it carries a stream. From then on it tells the reader when
// all that had arrived has been read, which is when a batch is complete. And its writes never block, so any core can send
// its answers itself, without waking a writer and without being held by a slow peer.
type socket struct {
	net.Conn
	raw     syscall.RawConn // nil in fake time, and on Windows
	in      *bufio.Reader   // nil until it carries a stream
	reader  *queue.Reader
	filled  bool // The last read filled the buffer, so the kernel may have more.
	drained func()
	untaken atomic.Int64 // the bytes written that the kernel has not taken

	mu     sync.Mutex
	unsent *bytes.Buffer // nil while there is nothing
	corked bool          // More is about to be written.
	behind bool          // The kernel's buffer was full, and a goroutine is sending the rest.
	sent   sync.Cond     // behind has become false.
}

// stream has drained called before each read from the kernel. Nothing else may be using the socket.
func (s *socket) stream(turns *queue.Queue, drained func()) {
	s.in, s.drained = bufio.NewReaderSize(kernel{s}, socketBytes), drained
	s.reader = turns.NewReader(func(quiet bool) { setQuiet(s.raw, quiet) })
}

// kernel is what a stream's buffer is filled from. A busy stream gets one buffer in each turn, and no turn waits for the rest.
type kernel struct{ *socket }

func (k kernel) Read(p []byte) (n int, err error) {
	try := func() (got bool) {
		n, got, err = readNow(k.raw, p)
		return got
	}
	if k.filled {
		k.reader.Leave()
	}
	if got := k.raw != nil && (k.filled && try() || k.reader.Read(try)); !got {
		_ = k.SetReadDeadline(time.Now().Add(silenceTimeout)) // If this fails, so does the read.
		n, err = k.Conn.Read(p)
	}
	k.filled = n == len(p)
	return n, err
}

func (s *socket) Read(p []byte) (int, error) {
	if s.in == nil {
		return s.Conn.Read(p)
	}
	if s.in.Buffered() == 0 {
		s.drained()
		s.mu.Lock()
		for s.behind { // A peer that does not read its answers gets no more.
			s.reader.Leave()
			s.sent.Wait()
		}
		s.mu.Unlock()
	}
	return s.in.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	if s.in == nil {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent == nil {
		s.unsent = buffers.Get()
	}
	s.unsent.Write(p)
	s.untaken.Add(int64(len(p)))
	s.send()
	return len(p), nil
}

// together sends what write writes in one system call.
func (s *socket) together(write func()) {
	s.mu.Lock()
	s.corked = true
	s.mu.Unlock()
	write()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	s.send()
}

// send needs mu.
func (s *socket) send() {
	if s.corked || s.behind || s.unsent == nil {
		return
	}
	taken := s.unsent.Next(writeNow(s.raw, s.unsent.Bytes()))
	if s.untaken.Add(-int64(len(taken))); s.unsent.Len() > 0 {
		s.behind = true
		go s.catchUp()
	} else {
		buffers.Put(s.unsent)
		s.unsent = nil
	}
}

func (s *socket) catchUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.unsent != nil {
		unsent := s.unsent.Bytes()
		s.unsent = nil
		s.mu.Unlock()
		for part := range slices.Chunk(unsent, socketBytes) {
			_ = s.SetWriteDeadline(time.Now().Add(sendTimeout)) // If this fails, so does the write.
			if _, err := s.Conn.Write(part); err != nil {
				_ = s.Close()
				break
			}
		}
		s.untaken.Add(-int64(len(unsent)))
		s.mu.Lock()
	}
	_ = s.SetWriteDeadline(time.Time{})
	s.behind = false
	s.sent.Broadcast()
}

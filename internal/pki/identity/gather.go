package identity

import (
	"crypto/tls"
	"net"
	"sync"
)

// gatherBytes is the most that goes into one system call.
const gatherBytes = 256 << 10

// TLS writes each record of 16 KiB to the socket by itself, and each then costs a system call, a packet and a waking at the other end.
type gathering struct {
	mu sync.Mutex
	// records is nil unless they are being gathered.
	records *[]byte
}

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Gather calls write, and joins the records that it writes to a connection from Listen or Dial. One call may run at a time.
func Gather(conn net.Conn, write func() error) error {
	if secured, ok := conn.(*tls.Conn); ok {
		if watched, ok := secured.NetConn().(*watchedConn); ok && secured.Handshake() == nil { // A handshake waits for answers.
			return watched.gather(write)
		}
	}
	return write()
}

func (c *watchedConn) gather(write func() error) error {
	g := &c.gathering
	g.mu.Lock()
	g.records = gatherBuffers.Get().(*[]byte)
	g.mu.Unlock()
	err := write()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		err = c.flush()
	}
	*g.records = (*g.records)[:0]
	gatherBuffers.Put(g.records)
	g.records = nil
	return err
}

func (c *watchedConn) Write(b []byte) (int, error) {
	g := &c.gathering
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.records == nil {
		return c.Conn.Write(b)
	}
	if *g.records = append(*g.records, b...); len(*g.records) >= gatherBytes {
		return len(b), c.flush()
	}
	return len(b), nil
}

// flush needs the lock.
func (c *watchedConn) flush() (err error) {
	if records := c.gathering.records; len(*records) > 0 {
		_, err = c.Conn.Write(*records)
		*records = (*records)[:0]
	}
	return err
}

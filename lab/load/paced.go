package load

import (
	"net"
	"sync"
	"time"
)

// writeGap is the least time between two writes to another host. Virtual machines' links take long over each packet.
const writeGap = 500 * time.Microsecond

// paced joins the writes to a connection. It says when the connection has ended.
type paced struct {
	net.Conn
	ended chan struct{}
	end   func()

	mu      sync.Mutex
	pending []byte
	more    chan struct{}
}

func pace(conn net.Conn) *paced {
	p := &paced{Conn: conn, ended: make(chan struct{}), more: make(chan struct{}, 1)}
	p.end = sync.OnceFunc(func() { close(p.ended) })
	go p.write()
	return p
}

func (p *paced) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	if err != nil {
		p.end()
	}
	return n, err
}

// Write never waits. A failure shows in Read.
func (p *paced) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending = append(p.pending, b...)
	select {
	case p.more <- struct{}{}:
	default:
	}
	return len(b), nil
}

func (p *paced) write() {
	for batch := []byte(nil); ; time.Sleep(writeGap) {
		select {
		case <-p.more:
		case <-p.ended:
			return
		}
		p.mu.Lock()
		batch, p.pending = p.pending, batch[:0]
		p.mu.Unlock()
		_, _ = p.Conn.Write(batch)
	}
}

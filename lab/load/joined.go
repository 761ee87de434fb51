package load

import (
	"net"
	"sync"
	"time"
)

// joinGap is the least time between two writes. A load host may visit several stations for each check, and a packet
// for each would delay its calls to the coordinators. journal/loops.md has the gain.
const joinGap = time.Millisecond

// joined sends together the writes that come soon after another. It says when the connection has ended.
type joined struct {
	net.Conn
	ended chan struct{}
	end   func()

	mu      sync.Mutex
	pending []byte
	more    chan struct{}
}

func joinWrites(conn net.Conn) *joined {
	p := &joined{Conn: conn, ended: make(chan struct{}), more: make(chan struct{}, 1)}
	p.end = sync.OnceFunc(func() { close(p.ended) })
	go p.write()
	return p
}

func (p *joined) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	if err != nil {
		p.end()
	}
	return n, err
}

// Write never waits. A failure shows in Read.
func (p *joined) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending = append(p.pending, b...)
	select {
	case p.more <- struct{}{}:
	default:
	}
	return len(b), nil
}

func (p *joined) write() {
	for batch := []byte(nil); ; {
		select {
		case <-p.more:
		case <-p.ended:
			return
		}
		p.mu.Lock()
		batch, p.pending = p.pending, batch[:0]
		p.mu.Unlock()
		_, _ = p.Conn.Write(batch)
		time.Sleep(joinGap)
	}
}

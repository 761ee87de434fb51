package rpc

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

// Little waits in a socket, so that the rest stays in the backlog, where a heartbeat can overtake it and any connection can take it.
// But a socket must not run dry while a busy machine wakes its writer. So a session's sockets may hold, between them, about a
// quarter of what it carried between two looks.
const leastUnsent, mostUnsent = 16 << 10, 1 << 20

// spreads reports whether frames of this kind go by way of the backlog, and so by any of a session's connections.
func (k Kind) spreads() bool { return k == KindAppend || k == KindSave }

// A backlog has a session's saves and entries, in the order in which they came. No frame is meant for any one connection:
// each takes the next when its socket has room. So one that has lost a packet or is slow holds up only what it already has.
type backlog struct {
	mu     sync.Mutex
	frames []waiting
	bytes  int
	// takers are in the order in which they first came, and the first that is idle is called. So only as many lanes work as are
	// needed. BBR paces each at about its own rate, and eight that took turns would each need eight times as long for a frame.
	takers []taker
	// share bounds what a connection takes at once, and what waits in its socket.
	share int
	// Since the last look, carried bytes have been taken, and keptUp says whether any frame was taken without having stood.
	carried int
	keptUp  bool
}

type waiting struct {
	Frame
	since time.Time
}

// A taker is idle if it has room, and waits to be called.
type taker struct {
	conn *Conn
	idle bool
}

func newBacklog() *backlog { return &backlog{share: leastUnsent} }

func (b *backlog) add(f Frame) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.frames = append(b.frames, waiting{f, time.Now()})
	b.bytes += len(f.Payload)
	b.call()
}

// call wakes an idle connection if there is work. It needs the lock.
func (b *backlog) call() {
	if i := slices.IndexFunc(b.takers, func(t taker) bool { return t.idle }); i >= 0 && len(b.frames) > 0 {
		b.takers[i].idle = false
		b.takers[i].conn.wake()
	}
}

// leave is for a connection that takes no more. It may just have been called.
func (b *backlog) leave(c *Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.takers = slices.DeleteFunc(b.takers, func(t taker) bool { return t.conn == c })
	b.call()
}

func (b *backlog) size() (frames, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.frames), b.bytes
}

// take appends a connection's share to frames, and returns the bound on that. If frames is then still empty, it will be called.
func (b *backlog) take(c *Conn, frames []Frame) (_ []Frame, share int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.frames) > 0 && time.Since(b.frames[0].since) < standsAfter {
		b.keptUp = true
	}
	taken := 0
	for len(b.frames) > 0 && taken < b.share {
		frames = append(frames, b.frames[0].Frame)
		taken += len(b.frames[0].Payload)
		b.frames[0] = waiting{}
		b.frames = b.frames[1:]
	}
	b.bytes -= taken
	b.carried += taken
	now := taker{conn: c, idle: len(frames) == 0}
	if i := slices.IndexFunc(b.takers, func(t taker) bool { return t.conn == c }); i >= 0 {
		b.takers[i] = now
	} else {
		b.takers = append(b.takers, now)
	}
	b.call()
	return frames, b.share
}

// look returns how many bytes have been taken since the last look, and whether a queue has stood all that time.
// It also sets the share for so many connections. That is a power of two, and so seldom changes. It no more than halves,
// since a sender that has been paused needs it most.
func (b *backlog) look(conns int) (carried int, stood bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	carried = b.carried
	stood = !b.keptUp && len(b.frames) > 0 && time.Since(b.frames[0].since) >= standsAfter
	b.carried, b.keptUp = 0, false
	b.share = min(max(1<<bits.Len(uint(carried/4/conns))/2, b.share/2, leastUnsent), mostUnsent)
	return carried, stood
}

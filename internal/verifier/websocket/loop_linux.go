package websocket

import (
	"bytes"
	"container/list"
	"crypto/tls"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

const (
	// One turn of the loop begins at most turnHandshakes handshakes, and reads at most turnHellos hellos from kept
	// connections, so that it lasts only a few milliseconds. It refuses at most turnRefusals of each kind.
	turnHellos     = 16
	turnHandshakes = 8
	turnRefusals   = 256
	// maxSpare is how many idle coroutines are kept.
	maxSpare = 256
	// delayedAck is the pause after which a prover's system acknowledges the next packet at once.
	delayedAck = 40 * time.Millisecond
	// sweepEvery is about how late a connection may expire.
	sweepEvery = 250 * time.Millisecond
)

// numbers counts connections, so that no two are ever taken for one.
var numbers atomic.Uint64

// Config describes a Loop.
type Config struct {
	Listener *stamp.Listener
	// TLS comes from ServerTLS. A verifier's loops share it, so that each takes the others' tickets.
	TLS   *tls.Config
	Clock stamp.Clock
	// Idle is for connections that have shaken hands and wait for their first exchange, Kept for those that wait for
	// another, and Working for the rest.
	Working, Idle, Kept Room
	Counts              *Counts
	// Admit says whether to serve a new or kept connection that has waited so long in the kernel.
	Admit func(waited time.Duration) bool
}

// Room bounds some of a loop's connections. The oldest makes way for a new one, so those that linger keep nobody out. The
// exception is Kept, which takes no more once it is full. If it dropped its oldest, then under load each would be dropped
// before its browser returned.
type Room struct {
	Most int
	Life time.Duration // from when one enters
}

type room struct {
	Room
	byAge list.List
}

func (r *room) oldest() *conn { return r.byAge.Front().Value.(*conn) }

// Loop works connections. A turn is Wait, Read, any Writes, and Accept. One goroutine makes those calls, and Close.
type Loop struct {
	Config
	poller  *poller
	streams *stamp.Streams

	byFD                map[int32]*conn
	byNumber            map[uint64]*conn
	working, idle, kept room
	spare               []*coroutine

	events []unix.EpollEvent
	woken  []*conn // kept connections that have something to read, the oldest first
	queued bool    // connections wait to be accepted
	in     []stamp.Datagram
	frames bytes.Buffer
}

// NewLoop returns a loop that serves the listener, which no other may.
func NewLoop(config Config) (*Loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	if err := p.add(config.Listener.FD, unix.EPOLLIN); err != nil {
		return nil, errors.Join(err, p.close())
	}
	l := &Loop{
		Config: config, poller: p, streams: stamp.NewStreams(config.Clock), byFD: map[int32]*conn{}, byNumber: map[uint64]*conn{},
		working: room{Room: config.Working}, idle: room{Room: config.Idle}, kept: room{Room: config.Kept},
	}
	return l, nil
}

// Wake ends a Wait. Any goroutine may call it.
func (l *Loop) Wake() { l.poller.ring() }

// Now reads the clock.
func (l *Loop) Now() time.Duration { return l.streams.Now() }

// Wait returns when there may be work, and says whether there was some from the start.
func (l *Loop) Wait() (behind bool) {
	if !l.poller.alarmed && len(l.byFD) > 0 {
		l.sweep(l.Now())
		l.poller.alarm(sweepEvery)
	}
	if len(l.woken) > 0 {
		l.poller.ring()
	}
	l.events = l.poller.wait()
	return l.poller.early
}

// Read moves open connections on, and returns their messages. The slice is valid until the next call.
func (l *Loop) Read() []stamp.Datagram {
	for _, event := range l.events {
		// A stamp alone is reported as EPOLLERR, and is collected with the next read.
		if c := l.byFD[event.Fd]; c != nil && event.Events != unix.EPOLLERR {
			c.readable, c.hungUp = true, c.hungUp || event.Events&unix.EPOLLRDHUP != 0
			switch {
			case c.room != &l.kept:
				l.resume(c)
			case c.hungUp:
				l.close(c)
			case !c.woken:
				c.woken, l.woken = true, append(l.woken, c)
			}
		}
		l.queued = l.queued || int(event.Fd) == l.Listener.FD
	}
	if len(l.events) < turnEvents {
		l.readWoken()
	}
	in := l.in
	l.in = l.in[:0]
	return in
}

// readWoken reads a few kept connections. They wait as new ones do, so that under overload the exchanges that have
// begun still end soon.
func (l *Loop) readWoken() {
	for begun, refused := 0, 0; len(l.woken) > 0 && begun < turnHellos && refused < turnRefusals; {
		c := l.woken[0]
		if l.woken[0], l.woken, c.woken = nil, l.woken[1:], false; c.FD < 0 {
			continue
		}
		if c.shed = !l.Admit(c.Silence()); c.shed {
			refused++
		} else {
			begun++
		}
		l.resume(c)
		c.shed = false
	}
}

// Write sends each packet on its connection, and sets its At. Any packet but a probe ends its exchange.
func (l *Loop) Write(out []stamp.Datagram) {
	for i := range out {
		d := &out[i]
		c := l.byNumber[d.Stream]
		switch kind, challenge, _ := wire.Peek(d.Data); {
		case c == nil || c.over:
			d.Timed = false
		case kind == wire.KindProbe:
			if c.room == &l.kept {
				l.Counts.Reused.Add(1)
			}
			c.TimesTCP = d.TimesTCP // A TLS record's first byte is always the same.
			if entered := c.expires - c.room.Life; c.room != &l.working && l.Now()-entered >= delayedAck {
				c.DropBareAcks()
			}
			// If TLS refuses the write, Left stays that of an earlier one.
			c.Timed = true
			c.send(ws.NewBinaryFrame(d.Data))
			// Only a pass buys a way into the working room. If any message did, those who had gathered idle connections
			// could push out all that are working in one instant.
			if d.At, c.probed = c.Left, true; c.room != &l.working {
				l.enter(c, &l.working)
			}
		case kind == wire.KindReport && c.keepable && c.probed && l.kept.byAge.Len() < l.kept.Most:
			c.sendKeeping(challenge, l.kept.Life, d.Data)
			l.keep(c)
		case c.firefox:
			c.over = true
			c.send(ws.NewBinaryFrame(d.Data))
		default:
			c.Last = true
			c.send(ws.NewBinaryFrame(d.Data), closing(ws.StatusNormalClosure, ""))
			l.close(c)
		}
	}
}

// keep leaves a connection to wait for another exchange, without a coroutine.
func (l *Loop) keep(c *conn) {
	l.enter(c, &l.kept)
	if c.coroutine != nil {
		c.resting = true
		l.resume(c)
	}
	c.bytes, c.probed, c.resting = 0, false, false
}

// Accept begins a few handshakes, unless open connections have more work waiting.
func (l *Loop) Accept() {
	queued := l.queued
	if l.queued = false; !queued || len(l.events) == turnEvents {
		return
	}
	for begun, refused := 0, 0; begun < turnHandshakes && refused < turnRefusals; {
		stream, err := l.streams.Accept(l.Listener)
		switch {
		case errors.Is(err, unix.EMFILE) && l.kept.byAge.Len() > 0:
			l.close(l.kept.oldest())
		case errors.Is(err, unix.EMFILE) && l.idle.byAge.Len() > 0:
			l.close(l.idle.oldest())
		case errors.Is(err, unix.EMFILE) && l.working.byAge.Len() > 0:
			l.close(l.working.oldest())
		case err != nil:
			return
		case l.Admit(stream.Silence()) && l.poller.add(stream.FD, unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLET) == nil:
			begun++
			l.open(stream)
		default:
			refused++
			_ = stream.Close()
		}
	}
}

func (l *Loop) open(stream stamp.Stream) {
	c := &conn{Stream: stream, loop: l, number: numbers.Add(1), readable: true}
	l.enter(c, &l.working)
	l.byFD[int32(c.FD)], l.byNumber[c.number] = c, c
	l.resume(c)
}

// enter moves a connection to a room.
func (l *Loop) enter(c *conn, r *room) {
	if c.room != nil {
		l.leave(c)
	}
	if r == &l.kept {
		l.Counts.Kept.Add(1)
	}
	if r.byAge.Len() >= r.Most {
		l.close(r.oldest())
	}
	c.room, c.place, c.expires = r, r.byAge.PushBack(c), l.Now()+r.Life
}

func (l *Loop) leave(c *conn) {
	if c.room.byAge.Remove(c.place); c.room == &l.kept {
		l.Counts.Kept.Add(-1)
	}
}

// sweep closes the connections that expire by then.
func (l *Loop) sweep(by time.Duration) {
	for _, r := range []*room{&l.working, &l.idle, &l.kept} {
		for r.byAge.Len() > 0 && r.oldest().expires <= by {
			l.close(r.oldest())
		}
	}
}

func (l *Loop) resume(c *conn) {
	if c.coroutine == nil {
		if len(l.spare) == 0 {
			l.spare = append(l.spare, newCoroutine())
		}
		c.coroutine, l.spare = l.spare[len(l.spare)-1], l.spare[:len(l.spare)-1]
		c.coroutine.conn = c
	}
	waiting, _ := c.coroutine.resume()
	if c.coroutine.conn == nil {
		l.release(c)
	}
	switch {
	case !waiting:
		l.close(c)
	case c.upgraded && !c.greeted && c.room != &l.idle:
		l.enter(c, &l.idle)
	}
}

func (l *Loop) close(c *conn) {
	delete(l.byFD, int32(c.FD))
	delete(l.byNumber, c.number)
	l.leave(c)
	if c.upgraded && !c.greeted {
		l.Counts.Unused.Add(1)
	}
	_ = c.Stream.Close()
	if c.coroutine != nil {
		c.coroutine.resume() // its read fails, and it ends
		l.release(c)
	}
}

// release takes back a coroutine whose work has ended.
func (l *Loop) release(c *conn) {
	if len(l.spare) < maxSpare {
		l.spare = append(l.spare, c.coroutine)
	} else {
		c.coroutine.stop()
	}
	c.coroutine = nil
}

// Close closes the loop's connections.
func (l *Loop) Close() error {
	l.sweep(math.MaxInt64)
	for _, r := range l.spare {
		r.stop()
	}
	return l.poller.close()
}

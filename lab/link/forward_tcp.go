package link

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A way stops reading when it holds window bytes, or stalledWindow while nothing gets through. TCP then holds the sender back.
	window, stalledWindow = 32 << 20, 64 << 10
	// retryAfter is the wait after a socket was too full to write to, or a connection could not be accepted.
	retryAfter = time.Millisecond
	noSocket   = -1
)

func socketAddress(at netip.AddrPort) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
}

// bindTCP opens a socket with one option set. The connections that it may accept inherit its options.
func bindTCP(at netip.AddrPort, level, option int) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return noSocket, err
	}
	err = errors.Join(
		askForStamps(fd),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(fd, level, option, 1),
		unix.Bind(fd, socketAddress(at)),
	)
	if err != nil {
		return noSocket, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// A listener accepts a port's connections.
type listener struct {
	*Forwarder
	port Port
	fd   int
}

func (f *Forwarder) serveTCP(port Port) error {
	fd, err := bindTCP(port.Front, unix.SOL_SOCKET, unix.SO_REUSEADDR)
	if err == nil {
		err = errors.Join(unix.Listen(fd, 1<<16), f.line.watch(fd, &listener{f, port, fd}))
	}
	if err != nil {
		return fmt.Errorf("link: listen on %s: %w", port.Front, err)
	}
	return nil
}

func (l *listener) receive() {
	const mostAtOnce = 64
	for range mostAtOnce {
		fd, from, err := unix.Accept4(l.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		if err != nil {
			// Descriptors may be short. The caller stays in the kernel's queue meanwhile.
			l.complain(l.port, err)
			l.line.unwatch(l.fd)
			l.line.holdRelaxed(Now()+retryAfter, l, 0, nil)
			return
		}
		l.openTunnel(fd, netip.AddrFrom4(from.(*unix.SockaddrInet4).Addr))
	}
}

// deliver ends the rest that follows an error.
func (l *listener) deliver(int, []byte, Time) {
	if l.line.watch(l.fd, l) != nil {
		l.line.holdRelaxed(Now()+retryAfter, l, 0, nil)
	}
}

func (l *listener) close() { _ = unix.Close(l.fd) }

// A tunnel is one connection: a socket to the caller, a socket to the server, and a way in each direction.
//
// It connects to the server a round trip after it was accepted, or once a cut has healed. A server never hears of a caller
// that gave up during a cut, and such a caller leaves nothing behind. A socket is closed as soon as its far end has closed.
// That news is delayed like the bytes before it, and its arrival ends the tunnel.
type tunnel struct {
	*listener
	caller    netip.Addr
	route     Route
	ways      [2]way // by Direction
	connected bool
	ended     bool
}

func (l *listener) openTunnel(fd int, caller netip.Addr) {
	t := &tunnel{listener: l, caller: caller, route: l.port.RouteFrom(caller)}
	made := Now() + t.route.RoundTrip()
	t.ways[ToServer] = way{tunnel: t, direction: ToServer, from: fd, sentAfter: made, scheduled: true}
	t.ways[ToCaller] = way{tunnel: t, direction: ToCaller, from: noSocket}
	t.ways[ToServer].throttle()
	l.line.holdRelaxed(made, t, 0, nil)
}

// deliver connects to the server, if the route is open.
func (t *tunnel) deliver(int, []byte, Time) {
	up, down := &t.ways[ToServer], &t.ways[ToCaller]
	switch {
	case t.ended:
	case t.route.Open():
		var err error
		if down.from, err = t.dial(); err != nil {
			t.end()
			return
		}
		t.connected = true
		down.throttle()
		up.flush()
	case up.closed:
		t.end()
	default:
		up.stalled = true
		t.parked[t] = true
	}
}

// dial does not wait. If the server refuses later, that shows as the end of its socket.
func (t *tunnel) dial() (int, error) {
	fd, err := bindTCP(netip.AddrPortFrom(t.port.standInFor(t.caller), 0), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
	if err != nil {
		t.complain(t.port, err)
		return noSocket, err
	}
	if err := unix.Connect(fd, socketAddress(t.port.Back)); err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return noSocket, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

func (t *tunnel) end() {
	t.ended = true
	delete(t.parked, t)
	for i := range t.ways {
		t.ways[i].close()
		delete(t.parked, &t.ways[i])
	}
}

// A way reads one of a tunnel's sockets, and writes the bytes to the other in order, each once it is due.
type way struct {
	tunnel    *tunnel
	direction Direction
	from      int
	reading   bool // the line watches from
	closed    bool
	// sentAfter is the earliest that the next bytes count as sent. The way does not read while the route holds it back.
	sentAfter Time
	heldBack  bool

	// held starts with ready bytes that are due, and the chunks describe the rest.
	held   bytes.Buffer
	ready  int
	chunks []chunk
	// scheduled says that flush will be called: by a timer, by the healing of a cut, or when the tunnel connects.
	scheduled bool
	// stalled says that a cut or a full socket stopped the last flush.
	stalled bool
}

type chunk struct {
	due  Time
	size int
}

// What a way's timer is for.
const (
	timeToFlush = iota
	timeToRead
)

func (w *way) receive() {
	t := w.tunnel
	in := t.line.inbox
	stamp := &in.slots[0].control
	control := stamp.bytes()
	n, err := receiveMessage(w.from, t.buffer[:], &control)
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	if n == 0 && !t.connected && w.stalled {
		t.end()
		return
	}
	in.clock.read()
	sent := max(in.clock.arrival(stamp.stamp(len(control))), w.sentAfter)
	due, next := t.route.Send(w.direction, sent, n)
	w.hold(due, t.buffer[:n])
	if n == 0 {
		w.close()
	} else if next > in.clock.now {
		w.heldBack = true
		t.line.holdRelaxed(next, w, timeToRead, nil)
	}
	w.throttle()
}

// hold keeps the order, so bytes that drew a long delay hold up those behind them.
func (w *way) hold(due Time, data []byte) {
	if n := len(w.chunks); n > 0 {
		due = max(due, w.chunks[n-1].due)
	}
	w.held.Write(data)
	w.chunks = append(w.chunks, chunk{due, len(data)})
	if !w.scheduled {
		w.flushAt(due)
	}
}

func (w *way) flushAt(due Time) {
	w.scheduled = true
	w.tunnel.line.holdRelaxed(due, w, timeToFlush, nil)
}

func (w *way) deliver(tag int, _ []byte, _ Time) {
	switch {
	case w.tunnel.ended:
	case tag == timeToRead:
		w.heldBack = false
		w.throttle()
	default:
		w.flush()
	}
}

// flush writes all that is due, and arranges to be called for the rest.
func (w *way) flush() {
	t := w.tunnel
	if !t.route.Open() {
		w.stalled = true
		t.parked[w] = true
		return
	}
	now := Now()
	w.ripen(now)
	w.write()
	w.stalled = w.ready > 0
	switch {
	case w.stalled:
		w.flushAt(now + retryAfter)
	case len(w.chunks) > 0:
		w.flushAt(w.chunks[0].due)
	case w.closed:
		t.end()
	default:
		w.scheduled = false
	}
	w.throttle()
}

// ripen counts the chunks that are due as ready.
func (w *way) ripen(now Time) {
	ripe := 0
	for ; ripe < len(w.chunks) && w.chunks[ripe].due <= now; ripe++ {
		w.ready += w.chunks[ripe].size
		if !w.stalled {
			w.tunnel.noteLateness(now - w.chunks[ripe].due)
		}
	}
	w.chunks = slices.Delete(w.chunks, 0, ripe)
}

// write drops the bytes if their reader has gone. The other way brings that news.
func (w *way) write() {
	if w.ready == 0 {
		return
	}
	n, err := transfer(unix.SYS_WRITE, w.tunnel.ways[1-w.direction].from, w.held.Bytes()[:w.ready])
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		n = w.ready
	}
	w.held.Next(n)
	w.ready -= n
}

// throttle has the line read the socket just while the way has room.
func (w *way) throttle() {
	room := window
	if w.stalled {
		room = stalledWindow
	}
	t, wanted := w.tunnel, !w.closed && !w.heldBack && w.held.Len() < room
	if wanted == w.reading {
		return
	}
	w.reading = wanted
	if !wanted {
		t.line.unwatch(w.from)
		return
	}
	w.sentAfter = max(w.sentAfter, Now())
	if err := t.line.watch(w.from, w); err != nil {
		t.complain(t.port, err)
		t.end()
	}
}

// close closes the socket that the way reads.
func (w *way) close() {
	if w.from != noSocket {
		w.tunnel.line.unwatch(w.from)
		_ = unix.Close(w.from)
	}
	w.from = noSocket
	w.reading = false
	w.closed = true
}

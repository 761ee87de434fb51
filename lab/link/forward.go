package link

import (
	"fmt"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// usualTurn is a Forwarder's Turn until that is set. See journal/lab-distance.md.
	usualTurn = 100 * time.Microsecond
	// One delivery in lateEvery has its lateness noted, until lateMost are waiting to be taken.
	lateEvery, lateMost = 16, 1 << 19
)

// A Direction is one way along a Route.
type Direction int

// The directions.
const (
	ToServer Direction = iota
	ToCaller
)

// A Route is the emulated network between one caller and one port. Its methods run on the forwarder's thread.
type Route interface {
	// Open is false during a cut.
	Open() bool
	// RoundTrip is how long a new connection takes to make.
	RoundTrip() time.Duration
	// Send returns when some bytes arrive, and when their sender may go on.
	Send(d Direction, sent Time, bytes int) (due, next Time)
}

// A Port is an address that a Forwarder serves in place of another. Both are IPv4.
type Port struct {
	Front, Back netip.AddrPort
	UDP         bool
	RouteFrom   func(caller netip.Addr) Route
}

// A Forwarder passes TCP and UDP on between nodes, late and never early. A delay counts from the kernel's receive stamp.
//
// A cut is silence, as on a real network. Nothing is refused or closed, UDP is lost, and what TCP sent meanwhile arrives
// when the cut heals. The forwarder runs on one line, and only that line's thread may call its methods.
type Forwarder struct {
	// Turn is the least time from one round of work to the next. Under load it saves most of the waking, joins what
	// one connection sent meanwhile, and makes each delivery half a turn late on average.
	Turn time.Duration

	line *line
	// parked has all that waits for a cut to heal.
	parked      map[receiver]bool
	buffer      [64 << 10]byte
	deliveries  int
	late        []time.Duration
	complaintAt Time
}

func newForwarder(l *line) *Forwarder {
	return &Forwarder{Turn: usualTurn, line: l, parked: map[receiver]bool{}, complaintAt: -time.Hour}
}

// Serve starts to listen on a port.
func (f *Forwarder) Serve(port Port) error {
	if port.UDP {
		return f.serveUDP(port)
	}
	return f.serveTCP(port)
}

// CutsChanged must be called when a route may have opened.
func (f *Forwarder) CutsChanged() {
	for waiting := range f.parked {
		f.line.holdRelaxed(Now(), waiting, 0, nil)
	}
	clear(f.parked)
}

// TakeLateness returns a sample of how much later than due things were passed on, since it was last called.
func (f *Forwarder) TakeLateness() []time.Duration {
	late := f.late
	f.late = nil
	return late
}

func (f *Forwarder) noteLateness(late time.Duration) {
	f.deliveries++
	if f.deliveries%lateEvery == 0 && len(f.late) < lateMost {
		f.late = append(f.late, late)
	}
}

// complain reports a failure of the lab's own, at most once a second.
func (f *Forwarder) complain(port Port, err error) {
	if now := Now(); now-f.complaintAt > time.Second {
		f.complaintAt = now
		fmt.Fprintf(os.Stderr, "%s on %s: %v\n", forwarderName, port.Front, err)
	}
}

// standInFor is the address from which to pass on a caller's traffic. On one machine the server sees the caller's own.
func (p Port) standInFor(caller netip.Addr) netip.Addr {
	if caller.IsLoopback() && p.Back.Addr().IsLoopback() {
		return caller
	}
	return netip.IPv4Unspecified()
}

// work reads what has come and passes on what is due. It returns how many sockets were ready.
func (f *Forwarder) work(events []unix.EpollEvent) int {
	l := f.line
	ready := l.poll(events)
	for l.relaxed.next() <= Now() {
		l.release(&l.relaxed)
	}
	return ready
}

// run is line.run for traffic that is plentiful and not timed to the microsecond: it never spins, and works in turns.
func (f *Forwarder) run() {
	l := f.line
	var events [256]unix.EpollEvent
	for !l.stopping {
		began := Now()
		ready := f.work(events[:])
		if l.lend() {
			l.runMail()
		}
		if ready == len(events) {
			continue
		}
		if rest := began + f.Turn - Now(); rest > 0 {
			nap := unix.NsecToTimespec(int64(rest))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0) // an interruption only shortens it
		}
		l.sleep()
	}
}

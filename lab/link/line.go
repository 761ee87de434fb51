// Package link emulates distance between provers and verifiers, without root.
//
// The delay line is one thread that holds packets until they are due, and never lets one go early. A Network
// puts the load generator's provers on a line, and a Pool gives networks processes of their own. A Relay and a
// PeerRelay put unmodified programs behind a line. A Path says how long each packet is held. A Forwarder delays and cuts
// what nodes send each other.
package link

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// spinMargin is how long before a punctual parcel's time the line stops sleeping. It covers the usual wake-up delay.
const spinMargin = 40 * time.Microsecond

// shortestSleep is about what a sleep costs the line, and whoever wakes it. A line that is alone spins instead.
const shortestSleep = 60 * time.Microsecond

// pollGap is how long a busy line works between looks at its sockets. Packets have the kernel's stamps, so it delays only
// the answers of a prover within 2 km of its verifier.
const pollGap = 20 * time.Microsecond

// aloneSleep bounds the wait of a goroutine that becomes ready without the line's knowledge, such as the collector's.
const aloneSleep = 10 * time.Millisecond

var errClosed = errors.New("link: the line is closed")

// AnyCPU leaves a line's thread wherever the kernel puts it.
const AnyCPU = -1

// receiver takes parcels when they are due. It runs on the line's thread, so it must be quick and must not block.
type receiver interface {
	// deliver is given what was passed to hold. The data is valid only during the call.
	deliver(tag int, data []byte, due Time)
}

// source is a socket that the line reads when it is ready.
type source interface {
	receive()
	close()
}

// line is a delay line. Only do, call and close may be called from outside the line's own thread.
type line struct {
	epoll, bell int // bell is an eventfd that ends the thread's sleep
	stopped     chan struct{}
	// alone says that the line has the only thread that runs Go code, and must lend it to the other goroutines.
	alone   bool
	asleep  atomic.Bool
	hasMail atomic.Bool

	mu     sync.Mutex
	mail   []func()
	closed bool

	// The line's thread owns the rest.
	punctual, relaxed parcels
	last              parcels // those that wait until no other is due
	spare             []*parcel
	task              *task // the one that is running, or nil
	idleTasks         []*task
	sources           map[int32]source
	inbox             *inbox
	record            [maxPacket]byte // scratch space for streams
	running           []func()
	stopping          bool
	spinning          bool // it never sleeps
	sparing           bool // it never spins, since it shares cores that are short
}

func newLine() (*line, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("link: epoll: %w", err)
	}
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("link: eventfd: %w", err), unix.Close(epoll))
	}
	return &line{epoll: epoll, bell: bell, stopped: make(chan struct{}), sources: map[int32]source{}, inbox: newInbox()}, nil
}

// startLine starts a line on a thread of its own, in a process that does other things too.
func startLine() (*line, error) {
	l, err := newLine()
	if err != nil {
		return nil, err
	}
	ready := make(chan error)
	go func() {
		defer close(l.stopped)
		defer l.closeFiles()
		// The thread is never unlocked, so that it ends here and its settings end with it.
		runtime.LockOSThread()
		err := tuneThread(AnyCPU)
		ready <- err
		if err == nil {
			l.run()
		}
	}()
	if err := <-ready; err != nil {
		return nil, err
	}
	return l, nil
}

// do runs f on the line's thread soon. It reports false, and drops f, if the line is closed.
func (l *line) do(f func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	l.mail = append(l.mail, f)
	l.hasMail.Store(true)
	if l.asleep.CompareAndSwap(true, false) {
		one := [8]byte{1}
		_, _ = unix.Write(l.bell, one[:]) // fails only if the bell is already ringing
	}
	return true
}

// close drops what the line holds, closes its sockets and waits for its thread to end.
func (l *line) close() {
	l.do(func() { l.stopping = true })
	<-l.stopped
}

// watch makes the line read a socket until unwatch.
func (l *line) watch(fd int, s source) error {
	if err := unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}); err != nil {
		return err
	}
	l.sources[int32(fd)] = s
	return nil
}

// unwatch must come before a socket is closed, as a child process may still hold a copy of it.
func (l *line) unwatch(fd int) {
	delete(l.sources, int32(fd))
	_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, fd, nil) // fails only if it was not watched
}

// hold copies data and delivers it at due, as punctually as the thread can.
func (l *line) hold(due Time, to receiver, tag int, data []byte) {
	l.punctual.push(due, l.wrap(to, tag, data))
}

// holdRelaxed is hold for what is not being timed. It costs no spinning, and gives way to punctual parcels.
func (l *line) holdRelaxed(due Time, to receiver, tag int, data []byte) {
	l.relaxed.push(due, l.wrap(to, tag, data))
}

// holdLast is hold for new work, which waits until the line has caught up with the old.
func (l *line) holdLast(to receiver, tag int, data []byte) { l.last.push(0, l.wrap(to, tag, data)) }

// wrap reuses parcels, so that a line in steady use allocates nothing and is never asked to help the collector.
func (l *line) wrap(to receiver, tag int, data []byte) *parcel {
	var p *parcel
	if n := len(l.spare); n > 0 {
		p, l.spare = l.spare[n-1], l.spare[:n-1]
	} else {
		p = &parcel{data: make([]byte, 0, 256)}
	}
	p.to, p.tag, p.data = to, tag, append(p.data[:0], data...)
	return p
}

func (l *line) run() {
	var events [64]unix.EpollEvent
	for !l.stopping {
		l.releasePunctual()
		n := l.poll(events[:])
		switch {
		case l.hasMail.Load():
			l.runMail()
		case l.work():
		case l.alone && l.lend():
		case n == 0 && !l.spinning:
			l.sleep()
		}
	}
}

// work delivers parcels until none is due or it is time to poll again, and reports whether there were any.
func (l *line) work() (worked bool) {
	for now, until := Now(), Now()+pollGap; now < until; now, worked = Now(), true {
		switch {
		case l.punctual.next() <= now:
			l.release(&l.punctual)
		case l.relaxed.next() <= now:
			l.release(&l.relaxed)
		case len(l.last.heap) > 0:
			l.release(&l.last)
		default:
			return worked
		}
	}
	return true
}

// poll lets each source that is ready receive once, and returns how many there were.
func (l *line) poll(events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	for _, event := range events[:n] {
		if s := l.sources[event.Fd]; s != nil {
			s.receive()
		}
	}
	return int(n)
}

// lend lets any other goroutines run, and reports whether the line has something to do again.
func (l *line) lend() bool {
	// Once in 61 turns, the scheduler passes over those that were waiting.
	runtime.Gosched()
	runtime.Gosched()
	return l.hasMail.Load()
}

// releasePunctual is called between any two pieces of other work, so none delays a parcel by more than its own length.
func (l *line) releasePunctual() {
	for len(l.punctual.heap) > 0 && l.punctual.next() <= Now() {
		l.release(&l.punctual)
	}
}

func (l *line) release(from *parcels) {
	due, p := from.pop()
	p.to.deliver(p.tag, p.data, due)
	p.to = nil
	l.spare = append(l.spare, p)
}

func (l *line) runMail() {
	l.mu.Lock()
	l.mail, l.running = l.running[:0], l.mail
	l.hasMail.Store(false)
	l.mu.Unlock()
	for i, f := range l.running {
		l.releasePunctual()
		f()
		l.running[i] = nil
	}
}

// sleep waits for a packet, mail or the next parcel. Just before a punctual one it returns at once, and run spins.
func (l *line) sleep() {
	wait := min(l.punctual.next()-spinMargin, l.relaxed.next()) - Now()
	if l.sparing {
		wait = max(min(l.punctual.next(), l.relaxed.next())-Now(), shortestSleep)
	}
	if l.alone {
		wait = min(wait, aloneSleep)
	}
	if wait <= 0 || l.alone && wait < shortestSleep {
		return
	}
	l.asleep.Store(true)
	if !l.hasMail.Load() {
		// ppoll takes nanoseconds on every kernel; epoll_wait takes milliseconds.
		files := [2]unix.PollFd{{Fd: int32(l.epoll), Events: unix.POLLIN}, {Fd: int32(l.bell), Events: unix.POLLIN}}
		timeout := unix.NsecToTimespec(int64(min(wait, time.Minute)))
		// An interruption only shortens the sleep.
		if l.alone {
			// Told of the sleep, the runtime would keep a second thread busy taking the processor away.
			_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL,
				uintptr(unsafe.Pointer(&files)), uintptr(len(files)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		} else {
			_, _ = unix.Ppoll(files[:], &timeout, nil)
		}
		if files[1].Revents != 0 {
			var count [8]byte
			_, _ = unix.Read(l.bell, count[:])
		}
	}
	l.asleep.Store(false)
}

func (l *line) closeFiles() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.runMail() // do promised to run these
	for _, s := range l.sources {
		s.close()
	}
	_ = unix.Close(l.bell)
	_ = unix.Close(l.epoll)
}

// call runs f on the line's thread and waits for it.
func (l *line) call(f func() error) error {
	result := make(chan error, 1)
	if !l.do(func() { result <- f() }) {
		return errClosed
	}
	return <-result
}

// tuneThread makes the calling thread wake on time, by means that need no privilege.
func tuneThread(cpu int) error {
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("link: set timer slack: %w", err)
	}
	// Since Linux 6.12, a thread that asks for a short slice may take a busy core as it wakes. Older kernels ignore this.
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime = uint64(100 * time.Microsecond)
		_ = unix.SchedSetAttr(0, attr, 0)
	}
	if cpu == AnyCPU {
		return nil
	}
	var set unix.CPUSet
	set.Set(cpu)
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("link: pin to core %d: %w", cpu, err)
	}
	return nil
}

package link

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// workerName is the name by which a Pool's process knows that it is one.
	workerName = "regionlab-line"
	// workerBallast is about how much a worker allocates before it collects. It is never touched.
	workerBallast = 96 << 20
	// A worker hears of cuts on cutsFile.
	cutsFile = 3
)

// Job does an order's job, and appends its result. It shares the line's thread, so it must never compute for long, nor
// wait for anything but a Call. It must not keep the order.
type Job func(network *Network, order *Order, result []byte) ([]byte, error)

// Serve returns at once, unless a Pool started this process. Then it does the pool's jobs, and exits when the pool closes.
func Serve(job Job) {
	serveAlone(workerName, func(l *line, _ *gob.Decoder) error {
		defer runtime.KeepAlive(make([]byte, workerBallast))
		s := &server{line: l, job: job, unread: make([]byte, 0, 64<<10)}
		s.run = s.carryOut
		l.sources[int32(unix.Stdin)] = s
		if err := unix.SetNonblock(unix.Stdout, true); err != nil {
			return err
		}
		l.run()
		return s.ended
	})
}

// server is a worker's end of its pool's Channel. The line's thread owns it.
type server struct {
	line    *line
	network *Network // nil until the setup has come
	job     Job
	run     func(*task)
	ended   error
	// replyGap is the least time between two writes to the pool, each of which wakes it.
	replyGap time.Duration

	unread, unwritten []byte
	wrote             Time
	writing           bool   // a write is due
	started, told     uint64 // orders, and how many of them the pool has heard of
}

// The tags of a server's parcels.
const (
	anOrder = iota
	timeToWrite
)

// receive queues the orders that have come.
func (s *server) receive() {
	s.unread = slices.Grow(s.unread, 4<<10)
	n, err := transfer(unix.SYS_READ, unix.Stdin, s.unread[len(s.unread):cap(s.unread)])
	if n == 0 && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
		s.ended, s.line.stopping = errors.Join(io.EOF, err), true
	}
	rest := s.unread[:len(s.unread)+n]
	for size := frameSize(rest); size > 0; size = frameSize(rest) {
		s.line.holdLast(s, anOrder, rest[:size])
		s.line.releasePunctual()
		rest = rest[size:]
	}
	s.unread = append(s.unread[:0], rest...)
}

func (s *server) close() {}

func (s *server) deliver(tag int, frame []byte, _ Time) {
	if tag == timeToWrite {
		s.write()
		return
	}
	if s.started++; s.started >= s.told+mostBacklog/4 {
		s.writeSoon()
	}
	if s.network == nil {
		number, body := openFrame(frame)
		s.reply(number, nil, s.setUp(body))
		return
	}
	t := s.line.idleTask(s.run)
	t.frame = append(t.frame[:0], frame...)
	t.resume()
}

func (s *server) setUp(body []byte) error {
	var first setup
	if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&first); err != nil {
		return err
	}
	s.line.sparing = first.Reserve
	s.network, s.replyGap = newNetwork(NewFleet(first.Verifiers), s.line), first.ReplyGap
	return errors.Join(s.network.listen(first.SourceIP), s.line.watch(cutsFile, cutReader{s.network}))
}

// carryOut does the order that a task holds.
func (s *server) carryOut(t *task) {
	number, body := openFrame(t.frame)
	o, network := &t.order, s.network
	err := o.read(body, network.fleet)
	t.result = t.result[:0]
	switch {
	case err != nil:
	case o.Prepare:
		network.prepare(o.Browser, o.Challenge.Verifiers)
	default:
		if o.Browser != nil {
			network = network.connect(o.Browser, &o.Challenge)
		}
		t.result, err = s.job(network, o, t.result)
	}
	s.reply(number, t.result, err)
}

func (s *server) reply(number uint64, result []byte, err error) {
	s.unwritten = appendFrame(s.unwritten, number, func(b []byte) []byte { return appendReply(b, result, err) })
	s.writeSoon()
}

func (s *server) writeSoon() {
	if !s.writing {
		s.writing = true
		s.line.holdRelaxed(s.wrote+s.replyGap, s, timeToWrite, nil)
	}
}

// write keeps what the pipe has no room for. A pool that waits for a core must not hold up the line.
func (s *server) write() {
	if s.told < s.started {
		s.told, s.unwritten = s.started, appendFrame(s.unwritten, progress, func(b []byte) []byte { return binary.AppendUvarint(b, s.started) })
	}
	n, _ := transfer(unix.SYS_WRITE, unix.Stdout, s.unwritten) // If the pool has gone, the input is about to end.
	if s.wrote, s.writing, s.unwritten = Now(), false, append(s.unwritten[:0], s.unwritten[n:]...); len(s.unwritten) > 0 {
		s.writeSoon()
	}
}

// encodeCut fits a change to a verifier's cut in four bytes, which a pipe never splits.
func encodeCut(index int, cut bool) []byte {
	word := uint32(index) << 1
	if cut {
		word++
	}
	return binary.NativeEndian.AppendUint32(nil, word)
}

// cutReader applies the pool's cuts, before the line sends anything more.
type cutReader struct{ *Network }

func (r cutReader) receive() {
	var buffer [4096]byte
	n, _ := transfer(unix.SYS_READ, cutsFile, buffer[:]) // an interrupted read is tried again
	for word := range slices.Chunk(buffer[:n], 4) {
		change := binary.NativeEndian.Uint32(word)
		r.fleet.members[change>>1].cut.Store(change&1 == 1)
	}
}

func (cutReader) close() {}

// input reads standard input when the line finds it ready. Go's own poller would need a thread to spare.
type input struct {
	readable chan struct{}
}

func (in *input) receive() {
	select {
	case in.readable <- struct{}{}:
	default:
	}
}

func (in *input) close() {}

func (in *input) Read(b []byte) (int, error) {
	for {
		<-in.readable
		switch n, err := transfer(unix.SYS_READ, unix.Stdin, b); {
		case n > 0:
			return n, nil
		case err == nil:
			return 0, io.EOF
		case !errors.Is(err, unix.EAGAIN):
			return 0, err
		}
	}
}

// output writes standard output.
type output struct{}

func (output) Write(b []byte) (written int, err error) {
	for written < len(b) && (err == nil || errors.Is(err, unix.EINTR)) {
		var n int
		n, err = transfer(unix.SYS_WRITE, unix.Stdout, b[written:])
		written += n
	}
	return written, err
}

// transfer reads or writes unseen by the runtime, which might otherwise move the line to another thread.
func transfer(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

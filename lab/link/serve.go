package link

import (
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"regioncheck/api"
)

const (
	// workerName is the name by which a Pool's process knows that it is one.
	workerName = "regionlab-line"
	// workerMemory is how much a worker allocates before it collects. Little of it is live, so that takes about a
	// millisecond, a few times a minute.
	workerMemory = "256MiB"
	// A worker hears of cuts on cutsFile.
	cutsFile = 3
)

// Serve returns at once, unless a Pool started this process. Then it does the pool's jobs, each in a goroutine that
// shares the line's thread and so must never compute for long, and it exits when the pool closes.
func Serve[Job, Result any](do func(*Network, *api.Challenge, Job) (Result, error)) {
	serveAlone(workerName, func(l *line, orders *gob.Decoder) error { return serve(l, orders, do) })
}

func serve[Job, Result any](l *line, orders *gob.Decoder, do func(*Network, *api.Challenge, Job) (Result, error)) error {
	go l.run()

	replies := gob.NewEncoder(output{})
	var replying sync.Mutex
	answer := func(number uint64, result Result, err error) {
		r := reply[Result]{Number: number, Result: result}
		if err != nil {
			r.Failure = err.Error()
		}
		replying.Lock()
		defer replying.Unlock()
		_ = replies.Encode(&r) // the pool has gone, and the input is about to end
	}

	var first setup
	if err := orders.Decode(&first); err != nil {
		return err
	}
	n := newNetwork(NewFleet(first.Verifiers), l)
	answer(0, *new(Result), l.call(func() error {
		return errors.Join(n.listen(first.SourceIP), l.watch(cutsFile, cutReader{n}))
	}))
	for {
		o := new(order[Job, Result])
		if err := orders.Decode(o); err != nil {
			return err
		}
		if o.Prepare {
			l.do(func() { n.prepare(o.Browser, o.Challenge.Verifiers) })
			continue
		}
		go func() {
			var result Result
			network, err := n, error(nil)
			if o.Browser != nil {
				network, err = n.connect(o.Browser, o.Challenge)
			}
			if err == nil {
				result, err = do(network, o.Challenge, o.Job)
			}
			answer(o.Number, result, err)
		}()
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

// output writes standard output. It holds up the line if the pool stops reading, which the line's record then shows.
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

package link

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxConnections keeps a pool that falls behind from running out of descriptors, which would look like verifiers failing.
const maxConnections = 16_000

const (
	// A pool whose lines have cores of their own also has reserveLines, which run anywhere and so are less punctual. They
	// get orders only while the others each have mostBacklog, as when a virtual machine's host takes half of its time.
	reserveLines = 2
	mostBacklog  = 48
)

// PoolConfig describes a Pool.
type PoolConfig struct {
	Fleet *Fleet
	// Only, if set, names the verifiers that are reached. The others are imitated, and their reports are worthless.
	Only []string
	// SourceIP is the address that verifiers see. By default the kernel chooses.
	SourceIP netip.Addr
	// CPUs has an entry for each line: the core to pin it to, or AnyCPU.
	CPUs []int
}

// Pool runs networks in processes of their own, which are copies of this program, and gives them orders. The program
// must call Serve as it starts. A Pool is safe for concurrent use.
//
// A line that shares a Go runtime with busy goroutines stops for their garbage collection. It is also preempted every
// 10 ms, and a goroutine that is locked to its thread gets back only by way of a second thread, which the kernel may
// keep waiting for milliseconds. Alone in a process, a line depends on no other thread.
type Pool struct {
	fleet   *Fleet
	rooms   rooms
	workers []*worker
	usual   int // how many of them come before the reserves
	unwatch func()
	// descriptors has room for maxConnections.
	descriptors *semaphore.Weighted
	guests      atomic.Int32 // how many other hosts it serves
}

// setup is the first message to a worker. Its reply is numbered 1.
type setup struct {
	Verifiers []Verifier
	SourceIP  netip.Addr
	ReplyGap  time.Duration
	Reserve   bool
}

type worker struct {
	*aloneProcess
	*Channel
	cuts *os.File // a pipe of their own, so that cuts never queue behind orders
	open atomic.Int64
	gone chan struct{}
}

// StartPool starts the processes.
func StartPool(config PoolConfig) (*Pool, error) {
	p := &Pool{fleet: config.Fleet, rooms: rooms{rates: map[string]*decaying{}}, unwatch: func() {}, descriptors: semaphore.NewWeighted(maxConnections)}
	first := setup{SourceIP: config.SourceIP, ReplyGap: Gap(1) / 2}
	if config.Only != nil { // Its replies will wait for the next write to their host anyway.
		first.ReplyGap = Gap(1)
	}
	for _, m := range config.Fleet.members {
		v := m.Verifier
		v.Elsewhere = config.Only != nil && !slices.Contains(config.Only, v.ID)
		first.Verifiers = append(first.Verifiers, v)
	}
	cpus := config.CPUs
	if p.usual = len(cpus); !slices.Contains(cpus, AnyCPU) {
		cpus = slices.Concat(cpus, slices.Repeat([]int{AnyCPU}, reserveLines))
	}
	for i, cpu := range cpus {
		first.Reserve = i >= p.usual
		w, err := startWorker(&config, cpu, first)
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("link: start a line's process: %w", err)
		}
		p.workers = append(p.workers, w)
	}
	p.unwatch = config.Fleet.watchCuts(func(index int, cut bool) {
		for _, w := range p.workers {
			_, _ = w.cuts.Write(encodeCut(index, cut)) // fails only if the process has gone
		}
	})
	return p, nil
}

func startWorker(config *PoolConfig, cpu int, first setup) (*worker, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(first); err != nil {
		return nil, err
	}
	theirs, cuts, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	process, err := startAlone(workerName, cpu, []string{"GOGC=100", "GODEBUG=asyncpreemptoff=1,gcshrinkstackoff=1"}, theirs)
	if err != nil {
		return nil, errors.Join(err, cuts.Close())
	}
	w := &worker{aloneProcess: process, Channel: NewChannel(process.stdin, 0, config.Fleet, config.Only), cuts: cuts, gone: make(chan struct{})}
	ready := make(chan error, 1)
	w.send(encoded.Bytes(), func(_ []byte, err error) { ready <- err })
	go func() {
		defer close(w.gone)
		w.Listen(process.stdout)
		_ = w.stdin.Close()
		_ = w.process.Wait()
		w.End(fmt.Errorf("%w: its process ended with %v", errClosed, w.process.ProcessState))
	}()
	if err := <-ready; err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

// Give passes an order to a line. It never waits, and does not keep the order.
func (p *Pool) Give(o *Order, replied Replied) {
	o.GivenNs = time.Now().UnixNano()
	if o.Browser == nil || o.Prepare {
		p.give(o, replied)
		return
	}
	o.Browser.Kept = p.rooms.visit(Now(), o.Challenge.Verifiers)
	connections := int64(len(o.Challenge.Verifiers))
	release := func(result []byte, err error) {
		p.descriptors.Release(connections)
		replied(result, err)
	}
	if p.descriptors.TryAcquire(connections) {
		p.give(o, release)
		return
	}
	queued := o.clone()
	go func() {
		_ = p.descriptors.Acquire(context.Background(), connections) // Every order ahead gets a reply, even from a closed pool.
		p.give(queued, release)
	}()
}

func (p *Pool) give(o *Order, replied Replied) {
	w := p.workerFor(o.Browser)
	w.open.Add(1)
	w.Give(o, func(result []byte, err error) {
		w.open.Add(-1)
		replied(result, err)
	})
}

// workerFor returns the one that has the browser's prepared connections, or else the one with the fewest orders among
// those that keep up.
func (p *Pool) workerFor(browser *Browser) *worker {
	if browser != nil && browser.Slip != 0 {
		return p.workers[browser.Slip%uint64(p.usual)]
	}
	usual := slices.MinFunc(p.workers[:p.usual], func(a, b *worker) int {
		return cmp.Or(cmp.Compare(max(a.backlog(), mostBacklog), max(b.backlog(), mostBacklog)), cmp.Compare(a.open.Load(), b.open.Load()))
	})
	if usual.backlog() <= mostBacklog {
		return usual
	}
	return slices.MinFunc(p.workers, func(a, b *worker) int { return cmp.Compare(a.backlog(), b.backlog()) })
}

// ServeHost takes the orders of another host's Channel, which has the same fleet, until the connection ends.
func (p *Pool) ServeHost(conn io.ReadWriter, originNs func() int64) error {
	p.guests.Add(1)
	defer p.guests.Add(-1)
	out := newOutbox(conn, func() time.Duration { return Gap(int(p.guests.Load())) })
	defer out.close()
	var o Order
	return readFrames(conn, func(number uint64, body []byte) error {
		if err := o.read(body, p.fleet); err != nil {
			return err
		}
		o.OriginNs = originNs()
		p.Give(&o, func(result []byte, err error) {
			out.put(number, func(b []byte) []byte { return appendReply(b, result, err) })
		})
		return nil
	})
}

// PIDs returns the ids of the processes.
func (p *Pool) PIDs() []int {
	var pids []int
	for _, w := range p.workers {
		pids = append(pids, w.process.Process.Pid)
	}
	return pids
}

// Close ends the processes. Orders that are open get an error.
func (p *Pool) Close() {
	p.unwatch()
	for _, w := range p.workers {
		w.close()
	}
}

func (w *worker) close() {
	_ = w.stdin.Close()
	<-w.gone
	_ = w.cuts.Close()
}

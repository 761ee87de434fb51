package link

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"regioncheck/api"
)

// maxConnections keeps a pool that falls behind from running out of descriptors, which would look like verifiers failing.
const maxConnections = 16_000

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

// Pool runs networks in processes of their own, which are copies of this program, and gives them jobs. The program
// must call Serve with the same types as it starts. A Pool is safe for concurrent use.
//
// A line that shares a Go runtime with busy goroutines stops for their garbage collection. It is also preempted every
// 10 ms, and a goroutine that is locked to its thread gets back only by way of a second thread, which the kernel may
// keep waiting for milliseconds. Alone in a process, a line depends on no other thread.
type Pool[Job, Result any] struct {
	fleet   *Fleet
	rooms   rooms
	workers []*worker[Job, Result]
	unwatch func()
	// descriptors has room for maxConnections.
	descriptors *semaphore.Weighted
}

// setup is the first message to a worker.
type setup struct {
	Verifiers []Verifier
	SourceIP  netip.Addr
}

// order is each later message.
type order[Job, Result any] struct {
	Number    uint64
	Challenge *api.Challenge
	Job       Job
	Browser   *Browser // or nil, over UDP
	// Prepare only has the browser connect to the challenge's verifiers, and gets no reply.
	Prepare bool

	replied chan *reply[Result]
}

// reply answers the order of the same number. The one for the setup is numbered 0.
type reply[Result any] struct {
	Number  uint64
	Result  Result
	Failure string
}

func (r *reply[Result]) err() error {
	if r.Failure == "" {
		return nil
	}
	return errors.New(r.Failure)
}

// Thousands of checks may wait for one worker, so they wait on channels. With Go 1.26, moving the stack of a goroutine
// that waits for a mutex takes time in proportion to the number of other waiters.
type worker[Job, Result any] struct {
	*aloneProcess
	cuts   *os.File // a pipe of their own, so that cuts never queue behind jobs
	orders chan *order[Job, Result]
	open   atomic.Int64
	gone   chan struct{}

	mu      sync.Mutex
	waiting map[uint64]chan *reply[Result]
}

// StartPool starts the processes.
func StartPool[Job, Result any](config PoolConfig) (*Pool[Job, Result], error) {
	p := &Pool[Job, Result]{fleet: config.Fleet, rooms: rooms{rates: map[string]*decaying{}}, unwatch: func() {}, descriptors: semaphore.NewWeighted(maxConnections)}
	first := setup{SourceIP: config.SourceIP}
	for _, m := range config.Fleet.members {
		v := m.Verifier
		v.Elsewhere = config.Only != nil && !slices.Contains(config.Only, v.ID)
		first.Verifiers = append(first.Verifiers, v)
	}
	for _, cpu := range config.CPUs {
		w, err := startWorker[Job, Result](cpu, first)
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

func startWorker[Job, Result any](cpu int, first setup) (*worker[Job, Result], error) {
	theirs, cuts, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	process, err := startAlone(workerName, cpu, []string{"GOGC=off", "GOMEMLIMIT=" + workerMemory}, theirs)
	if err != nil {
		return nil, errors.Join(err, cuts.Close())
	}
	ready := make(chan *reply[Result], 1)
	w := &worker[Job, Result]{
		aloneProcess: process, cuts: cuts,
		orders: make(chan *order[Job, Result], 256), gone: make(chan struct{}),
		waiting: map[uint64]chan *reply[Result]{0: ready},
	}
	go w.listen(gob.NewDecoder(process.stdout))
	go w.write(first)
	if _, err := w.await(context.Background(), ready); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

// Do gives a challenge to the line with the fewest, and waits for the result.
func (p *Pool[Job, Result]) Do(ctx context.Context, challenge *api.Challenge, job Job) (Result, error) {
	return p.DoOver(ctx, nil, challenge, job)
}

// DoOver is Do for a browser, which first opens its connections, or over UDP if that is nil.
func (p *Pool[Job, Result]) DoOver(ctx context.Context, browser *Browser, challenge *api.Challenge, job Job) (none Result, _ error) {
	if browser != nil {
		connections := int64(len(challenge.Verifiers))
		if err := p.descriptors.Acquire(ctx, connections); err != nil {
			return none, err
		}
		defer p.descriptors.Release(connections)
		browser.Kept = p.rooms.visit(Now(), challenge.Verifiers)
	}
	p.fleet.countExchanges(challenge)
	w := p.workerFor(browser)
	w.open.Add(1)
	defer w.open.Add(-1)
	o := &order[Job, Result]{Challenge: challenge, Job: job, Browser: browser, replied: make(chan *reply[Result], 1)}
	w.give(o)
	return w.await(ctx, o.replied)
}

// Prepare has a browser connect to some verifiers, for a later job with the same Slip. It shakes hands with each.
func (p *Pool[Job, Result]) Prepare(browser *Browser, verifiers []api.Likely) {
	likely := new(api.Challenge)
	for _, v := range verifiers {
		likely.Verifiers = append(likely.Verifiers, api.Target{ID: v.ID, WebSocket: v.WebSocket})
	}
	p.workerFor(browser).give(&order[Job, Result]{Challenge: likely, Browser: browser, Prepare: true})
}

// workerFor returns the one that has the browser's prepared connections, or else the one with the fewest jobs.
func (p *Pool[Job, Result]) workerFor(browser *Browser) *worker[Job, Result] {
	if browser != nil && browser.Slip != 0 {
		return p.workers[browser.Slip%uint64(len(p.workers))]
	}
	return slices.MinFunc(p.workers, func(a, b *worker[Job, Result]) int { return cmp.Compare(a.open.Load(), b.open.Load()) })
}

func (w *worker[Job, Result]) give(o *order[Job, Result]) {
	select {
	case w.orders <- o:
	case <-w.gone:
	}
}

// PIDs returns the ids of the processes.
func (p *Pool[Job, Result]) PIDs() []int {
	var pids []int
	for _, w := range p.workers {
		pids = append(pids, w.process.Process.Pid)
	}
	return pids
}

// Close ends the processes. Jobs that are running end with an error.
func (p *Pool[Job, Result]) Close() {
	p.unwatch()
	for _, w := range p.workers {
		w.close()
	}
}

// write passes on orders, many in one write if they queue. A failure ends the process, and await then says so.
func (w *worker[Job, Result]) write(first setup) {
	defer w.stdin.Close()
	buffer := bufio.NewWriterSize(w.stdin, 32<<10)
	encoder := gob.NewEncoder(buffer)
	err := encoder.Encode(first)
	for number := uint64(1); err == nil; number++ {
		if len(w.orders) == 0 && buffer.Flush() != nil {
			return
		}
		select {
		case o := <-w.orders:
			if o.Number = number; !o.Prepare {
				w.mu.Lock()
				w.waiting[number] = o.replied
				w.mu.Unlock()
			}
			err = encoder.Encode(o)
		case <-w.gone:
			return
		}
	}
}

func (w *worker[Job, Result]) await(ctx context.Context, replied chan *reply[Result]) (none Result, err error) {
	select {
	case r := <-replied:
		return r.Result, r.err()
	case <-w.gone:
		return none, fmt.Errorf("%w: its process ended with %v", errClosed, w.process.ProcessState)
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (w *worker[Job, Result]) listen(replies *gob.Decoder) {
	defer close(w.gone)
	for r := new(reply[Result]); replies.Decode(r) == nil; r = new(reply[Result]) {
		w.mu.Lock()
		w.waiting[r.Number] <- r
		delete(w.waiting, r.Number)
		w.mu.Unlock()
	}
	_ = w.stdin.Close()
	_ = w.process.Wait() // await reports how it ended
}

func (w *worker[Job, Result]) close() {
	_ = w.stdin.Close()
	<-w.gone
	_ = w.cuts.Close()
}

package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

const (
	entriesBytes  = 2 << 20
	repairTimeout = 2 * time.Second
	// repairPause spaces the tries at an entry that no peer could supply.
	repairPause = time.Second
)

// A repairer replaces damaged entries of the log with peers' copies, one at a time. It asks for an entry that no peer
// could supply at most once in repairPause. It is safe for any goroutine.
type repairer struct {
	ctx     context.Context
	store   *store.Store
	links   func() map[string]*rpc.Link
	cluster func() uint64
	log     *slog.Logger
	dir     string
	tries   prometheus.Counter

	repairing sync.Mutex // held while peers are asked

	// Both locks are held to change these, and either to read them.
	mu         sync.Mutex
	unrepaired error
	triedAt    time.Time
}

func (e *engine) newRepairer() *repairer {
	return &repairer{
		ctx: e.ctx, store: e.store, links: e.peers.all, cluster: func() uint64 { return e.currentStatus().Cluster },
		log: e.cfg.Log, dir: e.cfg.Dir, tries: e.metrics.damaged,
	}
}

func (d *repairer) problem() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unrepaired == nil {
		return ""
	}
	return d.unrepaired.Error()
}

func (d *repairer) forget() {
	d.repairing.Lock()
	defer d.repairing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unrepaired = nil
}

// failed stops the engine if a read of the log or the index failed.
func (e *engine) failed(err error) error {
	if _, ofPack := errors.AsType[*pack.Error](err); ofPack || err == nil || errors.Is(err, context.Canceled) || errors.Is(err, raft.ErrCompacted) {
		e.upkeep.Scrubber.NoteLoss(err)
		return err
	}
	e.fail(fmt.Errorf("read the data folder: %w", err))
	return errStopped
}

// repairing runs a read, repairing each damaged entry that it meets.
func (e *engine) repairing(read func() error) error {
	for last := uint64(0); ; {
		err := read()
		damaged, ok := errors.AsType[store.DamagedError](err)
		if !ok || damaged.Index == last {
			return e.failed(err)
		}
		last = damaged.Index
		if err := e.repairer.repairInTurn(damaged); err != nil {
			return err
		}
	}
}

// repairInTurn waits for any repair that is under way.
func (d *repairer) repairInTurn(damaged store.DamagedError) error {
	d.repairing.Lock()
	defer d.repairing.Unlock()
	return d.repair(damaged)
}

// repairInBackground does nothing while another repair is under way.
func (d *repairer) repairInBackground(damaged store.DamagedError, running *sync.WaitGroup) {
	if d.repairing.TryLock() {
		running.Go(func() {
			defer d.repairing.Unlock()
			_ = d.repair(damaged) // it is logged, and the next read tries again
		})
	}
}

// repair replaces a damaged entry with a peer's copy. The caller holds d.repairing.
func (d *repairer) repair(damaged store.DamagedError) error {
	if damaged.Index <= d.store.Snapshot().Index {
		return nil
	}
	if errors.Is(d.unrepaired, damaged) && time.Since(d.triedAt) < repairPause {
		return d.unrepaired
	}
	d.tries.Inc()
	err := errors.New("there is no other replica")
	for name, link := range d.links() {
		if err = d.repairFrom(link, damaged.Index); err == nil {
			d.log.Warn("repaired a damaged entry of the log; check the disk", "entry", damaged.Index, "from", name)
			break
		}
	}
	if err != nil {
		// The peer's error is only quoted: its kind says nothing of this request.
		err = fmt.Errorf("%w, and no copy could be fetched: %s", damaged, err.Error())
		d.log.Error("cannot repair the log", "dir", d.dir, "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unrepaired, d.triedAt = err, time.Now()
	return err
}

func (d *repairer) repairFrom(link *rpc.Link, index uint64) error {
	ctx, cancel := context.WithTimeout(d.ctx, repairTimeout)
	defer cancel()
	reply, err := link.Call(ctx, nil, rpc.KindEntries, rpc.EncodeNumber(index))
	if err != nil {
		return err
	}
	run, err := rpc.DecodeEntries(reply)
	if err != nil {
		return err
	}
	good, _, err := disklog.ReadFrame(bytes.NewReader(run.Frames))
	if err != nil || good.GetIndex() != index || run.Cluster != d.cluster() {
		return fmt.Errorf("%s does not have the entry", link.Addr())
	}
	return d.store.Repair(good)
}

// readEntries reads the log for someone who must not wait for a repair: the
// node, or a peer that may itself be repairing. It returns what comes before any
// damage, and has that repaired in the background.
func (e *engine) readEntries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := e.store.Entries(lo, hi, maxSize)
	damaged, ok := errors.AsType[store.DamagedError](err)
	if !ok {
		return entries, e.failed(err)
	}
	e.repairer.repairInBackground(damaged, &e.users)
	if len(entries) > 0 {
		return entries, nil
	}
	return nil, err
}

// entries serves backups and repairs. Applied entries are final, so any replica may.
func (e *engine) entries(_ *call, request []byte) ([]byte, error) {
	from, err := rpc.DecodeNumber(request)
	if err != nil || from == 0 {
		return nil, entry.ErrInvalid
	}
	run := rpc.Entries{Cluster: e.currentStatus().Cluster, Applied: e.store.Applied().Index}
	if from <= run.Applied {
		entries, err := e.readEntries(from, run.Applied+1, entriesBytes)
		if err != nil && !errors.Is(err, raft.ErrCompacted) {
			return nil, err
		}
		for _, applied := range entries {
			run.Frames = disklog.AppendFrame(run.Frames, applied, run.Applied)
		}
	}
	return run.Encode(), nil
}

// entriesAfter serves what follows an entry, committed or not, if the log has that entry.
func (e *engine) entriesAfter(_ *call, request []byte) ([]byte, error) {
	after, err := rpc.DecodePosition(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	var run rpc.Entries
	if last, _ := e.store.LastIndex(); after.Index < last { // it never fails
		entries, err := e.store.Entries(after.Index+1, last+1, entriesBytes)
		term, termErr := e.store.Term(after.Index)
		if err = cmp.Or(err, termErr); err != nil {
			return nil, err
		}
		for i := 0; i < len(entries) && term == after.Term; i++ {
			run.Frames = disklog.AppendFrame(run.Frames, entries[i], 0)
		}
	}
	return run.Encode(), nil
}

// repairingLog is the store as Raft reads it. An error other than damage stops
// the engine before Raft panics over it.
type repairingLog struct {
	*store.Store
	engine *engine
}

func (l repairingLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := l.engine.readEntries(lo, hi, maxSize)
	if _, damaged := errors.AsType[store.DamagedError](err); damaged {
		return nil, raft.ErrCompacted // makes Raft try again later
	}
	return entries, err
}

func (l repairingLog) Term(index uint64) (uint64, error) {
	term, err := l.Store.Term(index)
	return term, l.engine.failed(err)
}

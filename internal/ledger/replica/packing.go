package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

const (
	packPause = 100 * time.Millisecond
	// servingPause keeps the snapshot still after a peer or a backup has read it, so that they can go on from it.
	servingPause = 2 * time.Second
	// failurePause is longer, so that a peer that cannot take the snapshot does not stop the packing.
	failurePause = 3 * time.Second
	behindPause  = 500 * time.Millisecond
	// stalledAfter is how long a chore may wait for another replica before that is a failure. It is twice the longest usual wait for the archive's claim.
	stalledAfter = 2 * time.Minute
	chunkTimeout = 30 * time.Second
)

const packChore = "pack"

// errInstalled ends an engine that has been given a snapshot.
var errInstalled = errors.New("reading the leader's snapshot")

// packing is the state of the work that moves verdicts out of the log. Its failures cost only disk.
type packing struct {
	// changing is held to change the store's snapshot or its packs.
	changing longLock
	peak     peak
	busy     atomic.Int32 // 1 during a pack, and the tidying after it
	offers   chan *consensus.Offer
	repairs  chan *pack.Info
	scrubbed atomic.Pointer[pack.Info] // the latest, until it has been looked at for removed data
	lost     sync.Map                  // by name, the packs that were missing or altered when last read
	failures sync.Map                  // by the name of a chore, why its last try failed
	// purgeStalled says that no purge has succeeded for stalledAfter.
	purgeStalled atomic.Bool
}

// A longLock is a mutex that may be held across a call to a peer. Waiting for a sync.Mutex would stop a test's fake time.
type longLock chan struct{}

func (l longLock) Lock()   { l <- struct{}{} }
func (l longLock) Unlock() { <-l }

// chore is work that is tried again and again. It logs a failure once.
type chore struct {
	*engine
	name, reported string
	// failingSince is the time of the first try since the last that succeeded, or zero.
	failingSince time.Time
	// behindSince is that of the first of an unbroken run of tries that ended in store.ErrBehind.
	behindSince time.Time
}

// stalled reports whether every try has failed for stalledAfter.
func (c *chore) stalled() bool {
	return !c.failingSince.IsZero() && time.Since(c.failingSince) > stalledAfter
}

// done returns how long to wait before the next try.
func (c *chore) done(err error) time.Duration {
	behind := errors.Is(err, store.ErrBehind)
	if behind {
		c.behindSince = cmp.Or(c.behindSince, time.Now())
	} else {
		c.behindSince = time.Time{}
	}
	if err == nil || c.ctx.Err() != nil {
		c.failingSince = time.Time{}
		c.forgetFailure()
		return packPause
	}
	c.failingSince = cmp.Or(c.failingSince, time.Now())
	// A try at archiving or indexing can work through a long backlog before it ends so. A purge that waits for either says that itself.
	if behind && (c.name == archiveChore || c.name == indexChore || time.Since(c.behindSince) <= stalledAfter) {
		c.forgetFailure()
		return behindPause
	}
	c.packing.failures.Store(c.name, "cannot "+c.name+": "+err.Error())
	if c.metrics.chores.WithLabelValues(c.name).Inc(); err.Error() != c.reported {
		c.reported = err.Error()
		c.cfg.Log.Error("cannot "+c.name+"; trying again", "error", err)
	}
	return failurePause
}

func (c *chore) forgetFailure() {
	c.packing.failures.Delete(c.name)
	c.reported = ""
}

func (e *engine) packLoop() {
	packer, installer := chore{engine: e, name: packChore}, chore{engine: e, name: "catch up"}
	var nextPack, nextInstall time.Time
	for ticks := time.Tick(packPause); ; {
		select {
		case <-e.ctx.Done():
			return
		case info := <-e.packing.repairs:
			e.restorePack(info)
		case offer := <-e.packing.offers:
			if time.Now().Before(nextInstall) {
				continue
			}
			installing, err := e.takeSnapshot(offer)
			if installing {
				return // the packs that were fetched are not to be tidied away
			}
			nextInstall = time.Now().Add(installer.done(err))
		case now := <-ticks:
			if now.After(nextPack) {
				nextPack = now.Add(packer.done(e.pack()) - packPause)
			}
		}
	}
}

// packProblem says why the log is growing, if packing fails.
func (e *engine) packProblem() string {
	failure, _ := e.packing.failures.Load(packChore)
	problem, _ := failure.(string)
	return problem
}

// pack makes as many packs as are due.
func (e *engine) pack() (err error) {
	defer e.packing.busy.Store(0)
	for packed := true; packed && err == nil; {
		packed, err = e.packOne()
	}
	return err
}

func (e *engine) packOne() (packed bool, err error) {
	e.packing.changing.Lock()
	defer e.packing.changing.Unlock()
	if err := e.store.Tidy(e.ctx); err != nil || e.full() || time.Since(*e.servedAt.Load()) < servingPause {
		return false, err
	}
	if e.packing.peak.during(time.Now(), e.store.Applied().Verdicts) && e.overdue() < 0 {
		return false, nil
	}
	// Raft may still read an entry until it has been told that it is applied.
	upTo, err := ask(e, func() uint64 { return e.reads.applied })
	if err != nil || e.store.Backlog(1) < 1 && e.awaitsEarlyPieces() {
		return false, err
	}
	e.packing.busy.Store(1)
	packed, err = e.store.Pack(pack.WithEffort(e.ctx, e.effort), upTo)
	if damaged, ok := errors.AsType[store.DamagedError](err); ok {
		return false, e.getPast(damaged, upTo)
	}
	if errors.Is(err, store.ErrDamagedRows) {
		return false, e.replaceRows(err, upTo)
	}
	if packed {
		e.cfg.Log.Debug("packed old entries", "up_to", e.store.Snapshot().Index)
	}
	return packed, err
}

// getPast repairs an entry, or takes the pack that a peer has made of it.
func (e *engine) getPast(damaged store.DamagedError, upTo uint64) error {
	e.damage.repairing.Lock()
	err := e.repair(damaged)
	e.damage.repairing.Unlock()
	if err != nil {
		err = e.adoptFromPeers(upTo)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", damaged, err)
	}
	e.damage.forget()
	return nil
}

// replaceRows gets past a damaged file of rows, with a peer's snapshot.
func (e *engine) replaceRows(damage error, upTo uint64) error {
	e.metrics.damaged.Inc()
	if err := e.adoptFromPeers(upTo); err != nil {
		return fmt.Errorf("%w: %w", damage, err)
	}
	e.cfg.Log.Warn("took a peer's snapshot in place of a damaged one; check the disk", "error", damage)
	return nil
}

// adoptFromPeers takes the snapshot of any peer that has packed further.
func (e *engine) adoptFromPeers(upTo uint64) error {
	err := errors.New("there is no other replica")
	for name := range e.peers.all() {
		var snap *store.Snapshot
		if snap, err = e.store.Fetch(e.ctx, e.source(name)); err == nil {
			err = e.store.Adopt(snap, upTo)
		}
		if err == nil {
			break
		}
	}
	return err
}

func (e *engine) source(peer string) store.Source {
	return func(name string, offset uint64) ([]byte, error) {
		link := e.peers.all()[peer]
		if link == nil {
			return nil, fmt.Errorf("%s is no longer a member", peer)
		}
		ctx, cancel := context.WithTimeout(e.ctx, chunkTimeout)
		defer cancel()
		return link.Call(ctx, nil, rpc.KindChunk, rpc.EncodeChunk(name, offset))
	}
}

// chunk serves the snapshot and the packs. Both are final, so any replica may.
func (e *engine) chunk(_ *call, request []byte) ([]byte, error) {
	name, offset, err := rpc.DecodeChunk(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	chunk, err := store.SourceAt(e.cfg.FS, e.cfg.Dir)(name, offset)
	if err != nil {
		return nil, err
	}
	// Whoever only looks at the snapshot, or asks for what is not here, leaves time for packing.
	if name != store.SnapshotFile || time.Since(*e.servedAt.Load()) > 2*servingPause {
		e.servedAt.Store(new(time.Now()))
	}
	return chunk, nil
}

// takeSnapshot reports whether the node has accepted the leader's snapshot, and so is about to stop.
func (e *engine) takeSnapshot(offer *consensus.Offer) (bool, error) {
	if e.full() {
		return false, errFull
	}
	e.packing.changing.Lock()
	defer e.packing.changing.Unlock()
	take := func(from string) (bool, error) {
		snap, err := e.store.Fetch(e.ctx, e.source(from))
		if err != nil {
			return false, fmt.Errorf("fetch the snapshot of %s: %w", from, err)
		}
		return ask(e, func() bool { return e.node.Install(offer, snap) })
	}
	if offer.Feeder != "" {
		// If the follower's snapshot will not do, the packs that have come from it are not fetched again.
		if taken, _ := take(offer.Feeder); taken {
			return true, nil
		}
	}
	return take(offer.From)
}

// install belongs to the writer, whose last act it is.
func (e *engine) install(install *consensus.Install) error {
	snap, _ := install.Snapshot.(*store.Snapshot)
	if err := e.store.Install(snap); err != nil {
		return fmt.Errorf("write the leader's snapshot: %w", err)
	}
	e.cfg.Log.Info("took the leader's snapshot", "entries", snap.Index, "packs", len(snap.Packs), "archived", snap.Archived)
	e.resume = install
	return errInstalled
}

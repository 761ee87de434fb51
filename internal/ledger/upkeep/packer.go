package upkeep

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// ServingPause keeps the snapshot still after a peer or a backup has read it, so that they can go on from it.
const ServingPause = 2 * time.Second

// A Packer moves verdicts out of the log into packs, and fetches the snapshots that the leader offers. Its failures cost only disk.
// It packs no entry that Raft may still read, or that the backup is about to get.
type Packer struct {
	*host
	peers      Peers
	log        Log
	scrubber   *Scrubber
	comparison *Comparison
	backup     *Backup
	// changing is held to change the store's snapshot or its packs. The scrubber and the purger share it.
	changing longLock
	offers   chan *consensus.Offer
	busy     atomic.Int32 // 1 during a pack, and the tidying after it

	// The rest belongs to run's goroutine.
	peak     peak
	shipping shippingWait
}

// A longLock is a mutex that may be held across a call to a peer. Waiting for a sync.Mutex would stop a test's fake time.
type longLock chan struct{}

func (l longLock) Lock()   { l <- struct{}{} }
func (l longLock) Unlock() { <-l }

// Offer has the leader's snapshot fetched, unless another offer is waiting. It never waits.
func (p *Packer) Offer(offer *consensus.Offer) {
	select {
	case p.offers <- offer:
	default:
	}
}

// Busy is 1 while a pack is being made, and otherwise 0.
func (p *Packer) Busy() int { return int(p.busy.Load()) }

// Problem says why the log is growing, if packing fails.
func (p *Packer) Problem() string { return p.chores.failure(packChore) }

func (p *Packer) run() {
	packer, installer := p.chores.begin(packChore), p.chores.begin(catchUpChore)
	var nextPack, nextInstall time.Time
	for ticks := time.Tick(chorePause); ; {
		select {
		case <-p.ctx.Done():
			return
		case info := <-p.scrubber.repairs:
			p.scrubber.restorePack(info)
		case offer := <-p.offers:
			if time.Now().Before(nextInstall) {
				continue
			}
			installing, err := p.takeSnapshot(offer)
			if installing {
				return // the packs that were fetched are not to be tidied away
			}
			nextInstall = time.Now().Add(installer.done(err))
		case now := <-ticks:
			if now.After(nextPack) {
				nextPack = now.Add(packer.done(p.pack()) - chorePause)
			}
		}
	}
}

// pack makes as many packs as are due.
func (p *Packer) pack() (err error) {
	defer p.busy.Store(0)
	for packed := true; packed && err == nil; {
		packed, err = p.packOne()
	}
	return err
}

func (p *Packer) packOne() (packed bool, err error) {
	p.changing.Lock()
	defer p.changing.Unlock()
	kept := p.firstKept()
	if err := p.store.Tidy(p.ctx); err != nil || time.Since(p.peers.ServedAt()) < ServingPause {
		return false, err
	}
	if p.peak.during(time.Now(), p.store.Applied().Verdicts) && p.overdue() < 0 {
		return false, nil
	}
	// Packing is what gives a full disk room again, so it may use the reserve.
	mostBytes := p.ledger.Space().WithReserve
	if mostBytes == 0 {
		return false, nil
	}
	upTo, err := p.log.Packable()
	if err != nil {
		return false, err
	}
	heldBack := kept < upTo
	if heldBack && p.store.AwaitsTime(p.store.Applied().TimeMs) {
		p.backup.awaited.Store(true)
	}
	if heldBack && kept == p.shipping.triedAt { // To look for a cut means reading the index up to there.
		return false, nil
	}
	upTo = min(upTo, kept)
	p.busy.Store(1)
	packed, err = p.store.PackWithin(pack.WithEffort(p.ctx, p.effort), upTo, mostBytes)
	if damaged, ok := errors.AsType[store.DamagedError](err); ok {
		return false, p.getPast(damaged, upTo)
	}
	if errors.Is(err, store.ErrDamagedRows) {
		return false, p.replaceRows(err, upTo)
	}
	if heldBack && !packed && err == nil {
		p.shipping.triedAt = kept
	}
	if packed {
		p.cfg.Log.Debug("packed old entries", "up_to", p.store.Snapshot().Index)
	}
	return packed, err
}

// getPast repairs an entry, or takes the pack that a peer has made of it.
func (p *Packer) getPast(damaged store.DamagedError, upTo uint64) error {
	err := p.log.Repair(damaged)
	if err != nil {
		err = p.adoptFromPeers(upTo)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", damaged, err)
	}
	p.log.ForgetDamage()
	return nil
}

// replaceRows gets past a damaged file of rows, with a peer's snapshot.
func (p *Packer) replaceRows(damage error, upTo uint64) error {
	p.cfg.DamagedRows.Inc()
	if err := p.adoptFromPeers(upTo); err != nil {
		return fmt.Errorf("%w: %w", damage, err)
	}
	p.cfg.Log.Warn("took a peer's snapshot in place of a damaged one; check the disk", "error", damage)
	return nil
}

// adoptFromPeers takes the snapshot of any peer that has packed further.
func (p *Packer) adoptFromPeers(upTo uint64) error {
	err := errors.New("there is no other replica")
	for name := range p.peers.Links() {
		var snap *store.Snapshot
		if snap, err = p.store.Fetch(p.ctx, p.peers.source(p.ctx, name)); err == nil {
			err = p.store.Adopt(snap, upTo)
		}
		if err == nil {
			break
		}
	}
	return err
}

// takeSnapshot reports whether the node has accepted the leader's snapshot, and so is about to stop.
func (p *Packer) takeSnapshot(offer *consensus.Offer) (bool, error) {
	if err := p.ledger.CheckSpace(); err != nil {
		return false, err
	}
	p.changing.Lock()
	defer p.changing.Unlock()
	take := func(from string) (bool, error) {
		snap, err := p.store.Fetch(p.ctx, p.peers.source(p.ctx, from))
		if err != nil {
			return false, fmt.Errorf("fetch the snapshot of %s: %w", from, err)
		}
		return p.log.Install(offer, snap)
	}
	if offer.Feeder != "" {
		// If the follower's snapshot will not do, the packs that have come from it are not fetched again.
		if taken, _ := take(offer.Feeder); taken {
			return true, nil
		}
	}
	return take(offer.From)
}

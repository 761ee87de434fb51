package replica

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/ledger/store"
)

var shippedBackups = version.Since(version.V2, "continuous backups in the archive")

const (
	shipChore    = "back up the log"
	compactChore = "back up the snapshot"
	// shipEvery is about how much a loss of every replica loses. Each round costs four requests.
	shipEvery = 2 * time.Second
	// A round comes sooner once shipAt verdicts wait, since a large one takes several cores from saves at once.
	shipAt, shipPause = 3000, 200 * time.Millisecond
	// backupLateAfter is when its age is a problem, though no request fails. A ledger that has started afresh waits half as long for its claim.
	backupLateAfter = 90 * time.Second
)

// shipment is the leader's work on the backup in the archive.
type shipment struct {
	// writer is nil in a follower, and until the leader has listed the archive.
	writer atomic.Pointer[shipping.Writer]
	// asOf is the time up to which the backup was last seen to be whole, or at which the replica last followed.
	// It is not the ledger's time, which steps at an epoch.
	asOf atomic.Pointer[time.Time]
}

// ships reports whether this replica keeps the backup whenever it leads.
func (e *engine) ships() bool {
	return e.cfg.Archive != nil && e.cfg.BackupKey != nil && shippedBackups.On(e.store.Applied().Version)
}

func (e *engine) shipLoop() {
	if e.cfg.Archive == nil {
		return
	}
	e.repeat(shipChore, func() error {
		status := e.currentStatus()
		if !status.Leader || !e.ships() {
			e.shipment.asOf.Store(new(time.Now()))
			return nil
		}
		return e.shipDuring(status.Term)
	})
}

// shipDuring keeps the backup until the term or its series ends.
func (e *engine) shipDuring(term uint64) error {
	var working sync.WaitGroup
	defer working.Wait()
	ctx, end := context.WithCancel(e.ctx)
	defer end()
	working.Go(func() {
		for e.leadsIn(term) && sleep.For(ctx, packPause) == nil {
			continue
		}
		end()
	})
	writer, err := shipping.NewWriter(ctx, e.asShipper(term))
	if err != nil {
		return unlessEnded(ctx, err)
	}
	e.shipment.writer.Store(writer)
	defer e.shipment.writer.Store(nil)
	repeat := func(name string, every time.Duration, work func(context.Context) error) {
		defer end()
		c := chore{engine: e, name: name}
		defer c.done(nil)
		for next := time.Now(); sleep.Until(ctx, next) == nil && ctx.Err() == nil; {
			began := time.Now()
			err := work(ctx)
			if errors.Is(err, shipping.ErrEnded) {
				return
			}
			next = began.Add(max(every, c.done(unlessEnded(ctx, err))))
		}
	}
	working.Go(func() { repeat(compactChore, shipEvery, writer.Compact) })
	var due time.Time
	var shipped uint64
	repeat(shipChore, shipPause, func(ctx context.Context) error {
		for time.Now().Before(due) && e.store.Applied().Verdicts < shipped+shipAt && sleep.For(ctx, shipPause) == nil {
			continue
		}
		due = time.Now().Add(shipEvery)
		shipped = e.store.Applied().Verdicts
		defer e.backupAge() // while the log still has the entry that tells
		return writer.ShipLog(ctx)
	})
	return nil
}

func unlessEnded(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return store.ErrBehind
	}
	return err
}

func (e *engine) leadsIn(term uint64) bool {
	status := e.currentStatus()
	return status.Leader && status.Term == term
}

func (e *engine) asShipper(term uint64) shipping.Leader {
	return shipping.Leader{
		Store: e.store, Archive: e.cfg.Archive, Signer: e.cfg.Identity, Term: term,
		Entries: e.readEntries, Claim: e.purger.CheckClaim,
		Key: func() ([]byte, error) { return e.cfg.BackupKey(e.store.Scan) },
		Confirm: func() error {
			if err := e.linearize(); err != nil || e.leadsIn(term) {
				return err
			}
			return rpc.ErrElsewhere
		},
	}
}

// backupAge returns, in the leader, the age of the oldest entry that a recovery from the archive would lack.
func (e *engine) backupAge() time.Duration {
	if !e.currentStatus().Leader || !e.ships() {
		return 0
	}
	now := time.Now()
	e.shipment.asOf.CompareAndSwap(nil, &now)
	if writer := e.shipment.writer.Load(); writer != nil {
		if reach := writer.Reach(); reach >= e.store.Applied().Index {
			e.shipment.asOf.Store(&now)
		} else if timeMs, known := e.store.TimeAt(reach + 1); known && reach > 0 {
			e.shipment.asOf.Store(new(now.Add(time.Duration(timeMs-e.clock.NowMs()) * time.Millisecond)))
		}
	}
	return max(now.Sub(*e.shipment.asOf.Load()), 0)
}

// purgeProgress returns the revision of the last removal whose data has gone, and counts the later ones. The leader answers for the backup too.
func (e *engine) purgeProgress(leads bool) (purged uint64, pending int) {
	purged = e.purger.Purged()
	if leads && e.ships() {
		var shipped uint64
		if writer := e.shipment.writer.Load(); writer != nil {
			shipped = writer.Purged()
		}
		purged = min(purged, shipped)
	}
	return purged, len(e.store.Removals().Between(purged, math.MaxUint64))
}

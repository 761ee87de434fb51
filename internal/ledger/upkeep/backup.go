package upkeep

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/ledger/store"
)

const (
	// shipEvery is about how much a loss of every replica loses. Each round costs four requests.
	shipEvery = 2 * time.Second
	// A round comes sooner once shipAt verdicts wait, since a large one takes several cores from saves at once.
	shipAt, shipPause = 3000, 200 * time.Millisecond
	// backupLateAfter is when its age fails the status, though no request does. The alert has the same figure.
	backupLateAfter = 10 * time.Second
	// The ledger records that its backup is behind once that is older than behindAfter, until it is no older than caughtUpAt.
	behindAfter, caughtUpAt = 6 * time.Second, 3 * time.Second
	// unknownAge is the least that is reported of a backup whose age is not known. The alert takes that for late.
	unknownAge = backupLateAfter + time.Second
)

// A Backup is the leader's continuous backup in the archive. One shipping.Writer serves one term, and ends with it.
// An age that is not known is never reported as less than unknownAge.
type Backup struct {
	*host
	fence *store.Fence
	log   Log
	// tombstonesUpTo is the revision up to which the archive has the tombstone log.
	tombstonesUpTo func() uint64

	// writer is nil in a follower, and until the leader has listed the archive. Only shipDuring sets it.
	writer atomic.Pointer[shipping.Writer]
	// asOf is the time up to which the backup was last seen to be whole, or at which the replica last followed.
	// It is not the ledger's time, which steps at an epoch. Whoever measures the age sets it.
	asOf atomic.Pointer[time.Time]
	// unshipped is what FirstUnshipped returns. Only run's goroutine sets it.
	unshipped atomic.Uint64
	// awaited says that the packing of removed data waits for the next round, which then comes sooner.
	awaited atomic.Bool
}

func (b *Backup) run() {
	b.chores.repeat(shipChore, func() error {
		status := b.ledger.Status()
		var err error
		if status.Leader && b.ships() {
			err = b.shipDuring(status.Term)
		}
		if err != nil && strings.Contains(err.Error(), store.TakeOver) { // The backup that follows a take-over begins with a new base.
			b.unshipped.Store(noEntry)
		} else {
			b.unshipped.Store(0)
		}
		return err
	})
}

// FirstUnshipped returns the first entry of the log that the backup has yet to get. It is 0 unless this is a leader that knows.
func (b *Backup) FirstUnshipped() uint64 { return b.unshipped.Load() }

// shipDuring keeps the backup until the term or its series ends.
func (b *Backup) shipDuring(term uint64) error {
	var working sync.WaitGroup
	defer working.Wait()
	ctx, end := context.WithCancel(b.ctx)
	defer end()
	working.Go(func() {
		for b.leadsIn(term) && sleep.For(ctx, chorePause) == nil {
			continue
		}
		end()
	})
	writer, err := shipping.NewWriter(ctx, b.asShipper(term))
	if errors.Is(err, store.ErrParted) || errors.Is(err, store.ErrAhead) {
		return b.reclaim(ctx, term)
	}
	early := errors.Is(err, store.ErrWatching) && b.mayShipEarly()
	if early {
		writer, err = shipping.NewEarlyWriter(ctx, b.asShipper(term))
	}
	if errors.Is(err, shipping.ErrEnded) {
		return nil
	} else if err != nil {
		return unlessEnded(ctx, err)
	}
	b.writer.Store(writer)
	defer b.writer.Store(nil)
	b.unshipped.Store(writer.Shipped() + 1)
	repeat := func(name string, every time.Duration, work func(context.Context) error) {
		defer end()
		c := b.chores.begin(name)
		defer c.done(nil)
		for next := time.Now(); sleep.Until(ctx, next) == nil && ctx.Err() == nil; {
			began := time.Now()
			err := work(ctx)
			if errors.Is(err, shipping.ErrEnded) || errors.Is(err, store.ErrWatching) { // An epoch can begin in the middle of a term.
				return
			}
			next = began.Add(max(every, c.done(unlessEnded(ctx, err))))
		}
	}
	if !early {
		working.Go(func() {
			repeat(compactChore, shipEvery, func(ctx context.Context) error {
				err := writer.Compact(ctx)
				_ = b.changeArchiveRecord(writer.RecordBase) // It is tried again, and only spares the next leader a wait.
				return err
			})
		})
	}
	var due time.Time
	var shipped uint64
	repeat(shipChore, shipPause, func(ctx context.Context) error {
		for time.Now().Before(due) && b.store.Applied().Verdicts < shipped+shipAt && !b.awaited.Swap(false) && sleep.For(ctx, shipPause) == nil {
			continue
		}
		began, verdicts := time.Now(), b.store.Applied().Verdicts
		defer b.Age() // while the log still has the entry that tells
		err := writer.ShipLog(ctx)
		b.unshipped.Store(writer.Shipped() + 1)
		if err == nil {
			due = began.Add(shipEvery)
			shipped = verdicts
		}
		return err
	})
	return nil
}

// reclaim is the fence's, once the leader is sure that its log has parted from the archive's, and that its epoch goes on.
func (b *Backup) reclaim(ctx context.Context, term uint64) error {
	if b.ledger.Linearize() != nil || b.store.Mark().Term != term {
		return store.ErrBehind
	}
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	if _, err := shipping.NewWriter(ctx, b.asShipper(term)); !errors.Is(err, store.ErrParted) && !errors.Is(err, store.ErrAhead) {
		return err
	} else if b.asShipper(term).Confirm() != nil {
		return store.ErrBehind
	}
	return b.fence.Reclaim(ctx, term)
}

// mayShipEarly reports whether this ledger may serve, and nothing shows it to be a clone.
func (b *Backup) mayShipEarly() bool {
	applied := b.store.Applied()
	record, _, err := b.store.ArchiveRecord()
	return err == nil && record.ComparedIn == applied.Epoch && b.store.Origin.Original()
}

func unlessEnded(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return store.ErrBehind
	}
	return err
}

func (b *Backup) asShipper(term uint64) shipping.Leader {
	return shipping.Leader{
		Store: b.store, Archive: b.cfg.Archive, Signer: b.cfg.Identity, Term: term,
		Entries: b.log.Entries, Claim: b.fence.CheckClaim,
		Key:    b.cfg.BackupKey,
		Listed: b.tombstonesUpTo,
		Confirm: func() error {
			if err := b.ledger.Linearize(); err != nil || b.leadsIn(term) {
				return err
			}
			return rpc.ErrElsewhere
		},
	}
}

// Age returns, in the leader, the age of the oldest entry that a recovery from the archive would lack.
func (b *Backup) Age() time.Duration {
	if !b.ledger.Status().Leader || !b.ships() {
		return 0
	}
	age, known := b.measure()
	if !known {
		return max(age, unknownAge)
	}
	return age
}

// late is Age for the status. A new leader does not know the age at first, and that counts only once it has lasted.
func (b *Backup) late() (age time.Duration, late bool) {
	if b.ledger.Status().Leader && b.ships() {
		age, _ = b.measure()
	}
	return age, age > backupLateAfter
}

// measure is for the leader. If the archive has not been listed, or the oldest entry that it lacks is packed, the age is not
// known. It is then counted from when this leader, or an earlier one, last knew it.
func (b *Backup) measure() (age time.Duration, known bool) {
	now := time.Now()
	if writer := b.writer.Load(); writer != nil {
		if reach := writer.Reach(); reach >= b.store.Applied().Index {
			b.asOf.Store(&now)
			return 0, true
		} else if timeMs, known := b.store.TimeAt(reach + 1); known && reach > 0 {
			asOf := b.localTime(timeMs)
			b.asOf.Store(&asOf)
			return max(time.Since(asOf), 0), true
		}
	}
	b.asOf.CompareAndSwap(nil, &now)
	age = now.Sub(*b.asOf.Load())
	if record, _, err := b.store.ArchiveRecord(); err == nil && record.BehindSinceMs != 0 {
		age = max(age, now.Sub(b.localTime(record.BehindSinceMs)))
	}
	return age, false
}

// recordAgeLoop tells the next leader since when the backup has been behind, in case that one cannot read the archive.
func (b *Backup) recordAgeLoop() {
	for sleep.For(b.ctx, behindPause) == nil {
		if !b.ledger.Status().Leader || !b.ships() {
			b.asOf.Store(new(time.Now()))
			continue
		}
		age, known := b.measure()
		_ = b.changeArchiveRecord(func(r *store.ArchiveRecord) { // It is tried again.
			if known && age <= caughtUpAt {
				r.BehindSinceMs = 0
			} else if age > behindAfter && r.BehindSinceMs == 0 {
				r.BehindSinceMs = b.ledgerTime(time.Now().Add(-age))
			}
		})
	}
}

func (b *Backup) unfinished() bool {
	writer := b.writer.Load()
	return b.ships() && (writer == nil || !writer.Whole())
}

func (b *Backup) turn() uint64 {
	if writer := b.writer.Load(); writer != nil {
		return writer.Turn()
	}
	return 0
}

// Kept reports whether this replica answers for a backup whenever it leads.
func (b *Backup) Kept() bool { return b.ships() }

// End is for a force. It returns the index at which the backup ends, and its marks around the log's last entry, which are committed.
func (b *Backup) End(ctx context.Context, lastEntry func() (entry.Position, error)) (end uint64, _ []entry.Mark, _ error) {
	if b.cfg.Archive == nil {
		return 0, nil, b.lacksArchive()
	}
	last, err := lastEntry()
	if err != nil {
		return 0, nil, err
	}
	backup, err := shipping.ReadEnd(ctx, b.cfg.Archive)
	switch {
	case err != nil || last.Index == 0:
		return 0, nil, err
	case backup.History.Replaces(b.ledger.Status().View.History):
		return math.MaxUint64, nil, nil
	case backup.History != last.History():
		return 0, nil, nil
	}
	marks, err := b.asShipper(last.Term).MarksAround(ctx, b.store.Applied().Index, last)
	return backup.Index, marks, err
}

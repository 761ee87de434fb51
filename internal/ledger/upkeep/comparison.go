package upkeep

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

const (
	// ComparisonPatience is how long one request waits for the archive's word.
	ComparisonPatience = 3 * time.Second
	// compareTimeout bounds one try at the comparison.
	compareTimeout = time.Minute
)

const uncompared = "it serves nobody until the archive has shown that the ledger was not rolled back, or it is started without --archive"

var errBehindBackup = fmt.Errorf("%w, or is a clone: the archive's backup has verdicts or changes that it lacks. Bring back the newer disks, or restore "+
	"the folder that `regioncheck backup fetch` makes, which lacks any verdict that these disks have returned since. "+
	"To give up the backup's, see `regioncheck replica take-archive --accept-loss`, with --from-clone if a clone wrote them, but never in a clone", rpc.ErrRolledBack)

var errNotLeader = fmt.Errorf("%w: %w", rpc.ErrElsewhere, consensus.ErrNotLeader)

// A Comparison checks the log against the backup. If every node that knew of a verdict is put back or out of reach, only the backup
// in the archive can show the loss. Any such rollback begins an epoch. So in each epoch the leader compares the two, and records the
// result in the ledger.
//
// Coordinators wait for that, however long the archive takes: an epoch that has served has verdicts of its own, and to go back to
// the backup would lose those.
//
// Each counter has the last epoch that reached its state, so a new epoch starts with none. Any goroutine may read them.
type Comparison struct {
	*host
	backup        *Backup
	tombstoneCopy *TombstoneCopy

	// proposed is one that this process began after another. Began sets it.
	proposed atomic.Uint64
	// overdue is one whose comparison has kept a request waiting. Await sets it.
	overdue atomic.Uint64
	// excused is one that has passed, and whose result may have yet to be recorded. Only run sets it.
	excused atomic.Uint64
	// cleared is one that needs no more. Await sets it.
	cleared atomic.Uint64
}

// Began notes that this process has proposed an epoch, so that no earlier release can have served it.
func (c *Comparison) Began(epoch uint64) { c.proposed.Store(epoch) }

// Problem is empty unless the backup has shown a rollback.
func (c *Comparison) Problem() string {
	if record, _, err := c.store.ArchiveRecord(); err == nil && c.behindBackup(record) {
		return errBehindBackup.Error()
	}
	return ""
}

// Passed reports, without waiting, whether this epoch is known to need no more comparing.
func (c *Comparison) Passed() bool {
	epoch := c.cleared.Load()
	return epoch != 0 && epoch == c.store.Applied().Epoch
}

// compared reports whether this epoch has passed the comparison, or needs none.
func (c *Comparison) compared() bool {
	epoch := c.store.Applied().Epoch
	record, _, err := c.store.ArchiveRecord()
	return !c.comparesWithBackup() || c.excused.Load() == epoch || err == nil && record.ComparedIn == epoch
}

func (c *Comparison) behindBackup(record store.ArchiveRecord) bool {
	return record.LackedIn != 0 && entry.HistoryOf(record.LackedIn) == c.store.Applied().History
}

// Await returns nil once the backup is no reason to refuse a coordinator.
func (c *Comparison) Await(ctx context.Context) error {
	for began := time.Now(); !c.Passed(); {
		status := c.ledger.Status()
		settled := c.store.Mark().Term == status.Term // Until its first command, a leader may yet end the epoch.
		epoch := c.store.Applied().Epoch
		record, _, err := c.store.ArchiveRecord()
		switch {
		case err != nil:
			return err
		case c.behindBackup(record):
			return errBehindBackup
		case settled && (!c.comparesWithBackup() || record.ComparedIn == epoch):
			c.cleared.Store(epoch)
			return nil
		case !c.comparesWithBackup() || settled && c.excused.Load() == epoch:
			return nil
		case !status.Leader || sleep.For(ctx, consensus.TickEvery) != nil || c.ctx.Err() != nil:
			return errNotLeader
		case settled && time.Since(began) > ComparisonPatience:
			c.overdue.Store(epoch)
			return fmt.Errorf("%w: %s", rpc.ErrElsewhere, uncompared)
		}
	}
	return nil
}

// holdsUpServing reports whether the archive's silence is why this leader refuses coordinators.
func (c *Comparison) holdsUpServing() bool {
	epoch := c.store.Applied().Epoch
	record, _, _ := c.store.ArchiveRecord() // After an error the epoch counts as not compared.
	return epoch != 0 && c.overdue.Load() == epoch && c.excused.Load() != epoch && record.ComparedIn != epoch && !c.behindBackup(record)
}

func (c *Comparison) run() {
	for pause := chorePause; sleep.For(c.ctx, pause) == nil; {
		pause = chorePause
		if err := c.compare(); err != nil { // The archive's other chores report its failures.
			c.cfg.Log.Debug("the backup has not vouched for the log", "error", err)
			pause = behindPause
		}
	}
}

func (c *Comparison) compare() error {
	status := c.ledger.Status()
	if !status.Leader || !c.comparesWithBackup() || c.store.Mark().Term != status.Term {
		return nil
	}
	epoch := c.store.Applied().Epoch
	record, _, err := c.store.ArchiveRecord()
	if err != nil || record.ComparedIn == epoch {
		return err
	}
	var claim pack.Claim
	var gaveUp bool
	// An earlier release records no comparison, and may have begun and served this epoch.
	inherited := record.ComparedIn == 0 && c.proposed.Load() != epoch
	mayHaveServed := inherited || c.Passed() || c.excused.Load() == epoch
	stopped := c.behindBackup(record)
	if record.ComparedIn == 0 && !mayHaveServed && !c.full() { // The next leader must not take the epoch for inherited.
		return c.changeArchiveRecord(func(r *store.ArchiveRecord) { r.ComparedIn = store.NoEpoch })
	}
	if stopped || !mayHaveServed {
		claim, gaveUp, err = c.checkLoss(status.Term)
	}
	switch {
	case errors.Is(err, store.ErrParted) && !stopped:
		c.cfg.Log.Error(errBehindBackup.Error())
		return c.changeArchiveRecord(func(r *store.ArchiveRecord) { r.LackedIn = status.Term })
	case stopped && (err != nil || claim.Turn <= 1): // An archive that nobody has taken over has only lost the evidence.
		return errBehindBackup
	case err != nil:
		return err
	}
	if stopped || !mayHaveServed {
		if err := c.tombstoneCopy.compare(claim, record.ComparedIn, stopped || gaveUp); err != nil {
			return err
		}
	}
	c.excused.Store(epoch) // The record may have to wait, as on full disks.
	return c.changeArchiveRecord(func(r *store.ArchiveRecord) {
		r.ComparedIn = epoch
		r.LackedIn = 0
	})
}

// checkLoss also reports whether an operator has accepted a loss, which can be before any leader has seen it.
func (c *Comparison) checkLoss(term uint64) (_ pack.Claim, gaveUp bool, _ error) {
	ctx, cancel := context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
	claim, err := pack.ReadClaim(ctx, c.cfg.Archive)
	if err == nil {
		err = c.backup.asShipper(term).CheckLoss(ctx, claim)
	}
	if err == nil {
		gaveUp, err = c.backup.asShipper(term).GaveUp(ctx, claim)
	}
	return claim, gaveUp, err
}

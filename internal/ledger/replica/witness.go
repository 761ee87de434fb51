package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/ledger/store"
)

// If every node that knew of a verdict is put back or out of reach, only the backup in the archive can show the loss. Any such
// rollback begins an epoch. So in each epoch the leader compares its log with the backup, and records the result in the ledger.
//
// Coordinators wait for that, however long the archive takes: an epoch that has served has verdicts of its own, and to go back to
// the backup would lose those.
const (
	// witnessPatience is how long one request waits for the archive's word.
	witnessPatience = 3 * time.Second
	// compareTimeout bounds one try at the comparison.
	compareTimeout = time.Minute
)

const unwitnessed = "it serves nobody until the archive has shown that the ledger was not rolled back, or it is started without --archive"

var errBehindBackup = fmt.Errorf("%w, or is a clone: the archive's backup has verdicts or changes that it lacks. Bring back the newer disks, or restore "+
	"the folder that `regioncheck backup fetch` makes, which lacks any verdict that these disks have returned since. "+
	"To give up the backup's, see `regioncheck replica take-archive --accept-loss`, with --from-clone if a clone wrote them, but never in a clone", rpc.ErrRolledBack)

// witnessing has the last epoch that reached each state.
type witnessing struct {
	// proposed is one that this process began after another, and overdue one whose comparison has kept a request waiting.
	proposed, overdue atomic.Uint64
	// excused is one whose comparison has yet to be recorded, and cleared one that needs no more.
	excused, cleared atomic.Uint64
}

func (e *engine) witnessed() bool {
	epoch := e.witnessing.cleared.Load()
	return epoch != 0 && epoch == e.store.Applied().Epoch
}

// compared reports whether this epoch has passed the comparison, or needs none.
func (e *engine) compared() bool {
	epoch := e.store.Applied().Epoch
	record, _, err := e.store.ArchiveRecord()
	return !e.hasWitness() || e.witnessing.excused.Load() == epoch || err == nil && record.ComparedIn == epoch
}

func (e *engine) hasWitness() bool { return e.cfg.Archive != nil && e.ships() }

func (e *engine) behindBackup(record store.ArchiveRecord) bool {
	return record.LackedIn != 0 && entry.HistoryOf(record.LackedIn) == e.store.Applied().History
}

// awaitWitness returns nil once the backup is no reason to refuse a coordinator.
func (e *engine) awaitWitness(c *call) error {
	for began := time.Now(); !e.witnessed(); {
		status := e.currentStatus()
		settled := e.store.Mark().Term == status.Term // Until its first command, a leader may yet end the epoch.
		epoch := e.store.Applied().Epoch
		record, _, err := e.store.ArchiveRecord()
		switch {
		case err != nil:
			return err
		case e.behindBackup(record):
			return errBehindBackup
		case settled && (!e.hasWitness() || record.ComparedIn == epoch):
			e.witnessing.cleared.Store(epoch)
			return nil
		case !e.hasWitness() || settled && e.witnessing.excused.Load() == epoch:
			return nil
		case !status.Leader || sleep.For(c.ctx, consensus.TickEvery) != nil || e.ctx.Err() != nil:
			return elsewhere(consensus.ErrNotLeader)
		case settled && time.Since(began) > witnessPatience:
			e.witnessing.overdue.Store(epoch)
			return fmt.Errorf("%w: %s", rpc.ErrElsewhere, unwitnessed)
		}
	}
	return nil
}

// awaitsWitness reports whether the archive's silence is why this leader refuses coordinators.
func (e *engine) awaitsWitness() bool {
	epoch := e.store.Applied().Epoch
	record, _, _ := e.store.ArchiveRecord() // After an error the epoch counts as not compared.
	return epoch != 0 && e.witnessing.overdue.Load() == epoch && e.witnessing.excused.Load() != epoch && record.ComparedIn != epoch && !e.behindBackup(record)
}

func (e *engine) witnessLoop() {
	for pause := packPause; e.cfg.Archive != nil && sleep.For(e.ctx, pause) == nil; {
		pause = packPause
		if err := e.compareWithBackup(); err != nil { // The archive's other chores report its failures.
			e.cfg.Log.Debug("the backup has not vouched for the log", "error", err)
			pause = behindPause
			if e.awaitsWitness() { // Another replica may reach the archive.
				e.yieldToLister()
			}
		}
	}
}

func (e *engine) compareWithBackup() error {
	status := e.currentStatus()
	if !status.Leader || !e.hasWitness() || e.store.Mark().Term != status.Term {
		return nil
	}
	epoch := e.store.Applied().Epoch
	record, _, err := e.store.ArchiveRecord()
	if err != nil || record.ComparedIn == epoch {
		return err
	}
	var claim pack.Claim
	var gaveUp bool
	// An earlier release records no comparison, and may have begun and served this epoch.
	inherited := record.ComparedIn == 0 && e.witnessing.proposed.Load() != epoch
	mayHaveServed := inherited || e.witnessed() || e.witnessing.excused.Load() == epoch
	stopped := e.behindBackup(record)
	if record.ComparedIn == 0 && !mayHaveServed && !e.full() { // The next leader must not take the epoch for inherited.
		return e.changeArchiveRecord(func(r *store.ArchiveRecord) { r.ComparedIn = store.NoEpoch })
	}
	if stopped || !mayHaveServed {
		claim, gaveUp, err = e.checkLoss(status.Term)
	}
	switch {
	case errors.Is(err, store.ErrParted) && !stopped:
		e.cfg.Log.Error(errBehindBackup.Error())
		return e.changeArchiveRecord(func(r *store.ArchiveRecord) { r.LackedIn = status.Term })
	case stopped && (err != nil || claim.Turn <= 1): // An archive that nobody has taken over has only lost the evidence.
		return errBehindBackup
	case err != nil:
		return err
	}
	if stopped || !mayHaveServed {
		if err := e.compareWithList(claim, record.ComparedIn, stopped || gaveUp); err != nil {
			return err
		}
	}
	e.witnessing.excused.Store(epoch) // The record may have to wait, as on full disks.
	return e.changeArchiveRecord(func(r *store.ArchiveRecord) {
		r.ComparedIn = epoch
		r.LackedIn = 0
	})
}

// checkLoss also reports whether an operator has accepted a loss, which can be before any leader has seen it.
func (e *engine) checkLoss(term uint64) (_ pack.Claim, gaveUp bool, _ error) {
	ctx, cancel := context.WithTimeout(e.ctx, compareTimeout)
	defer cancel()
	claim, err := pack.ReadClaim(ctx, e.cfg.Archive)
	if err == nil {
		err = e.asShipper(term).CheckLoss(ctx, claim)
	}
	if err == nil {
		gaveUp, err = e.asShipper(term).GaveUp(ctx, claim)
	}
	return claim, gaveUp, err
}

// hearBackup comes before a force. It commits what the backup shows to be committed, and says how far each of the two goes.
func (e *engine) hearBackup(c *call) (found entry.BackupFinding, err error) {
	if !e.ships() {
		return found, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, witnessPatience)
	defer cancel()
	found.End, err = e.confirmByBackup(ctx)
	found.Read = err == nil
	if err != nil {
		found.Failure = err.Error()
	}
	found.Confirmed, err = ask(e, e.node.Confirmed)
	return found, err
}

func (e *engine) confirmByBackup(ctx context.Context) (end uint64, err error) {
	if e.cfg.Archive == nil {
		return 0, e.lacksArchive()
	}
	last, err := ask(e, e.node.Last)
	if err != nil {
		return 0, err
	}
	backup, err := shipping.ReadEnd(ctx, e.cfg.Archive)
	switch {
	case err != nil || last.Index == 0:
		return 0, err
	case backup.History.Replaces(e.currentStatus().View.History):
		return math.MaxUint64, nil
	case backup.History != last.History():
		return 0, nil
	}
	marks, err := e.asShipper(last.Term).MarksAround(ctx, e.store.Applied().Index, last)
	e.confirmMarks(marks, nil, func() {})
	return backup.Index, err
}

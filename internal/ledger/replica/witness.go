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
// Coordinators wait for that, but not for an archive that fails or takes over witnessPatience. The epoch then goes unjudged:
// once it has served, it has verdicts of its own, and to go back to the backup would lose those.
const witnessPatience = 3 * time.Second

var errBehindBackup = fmt.Errorf("%w, or is a clone: the archive's backup has verdicts or changes that it lacks. Bring back the newer disks, or restore "+
	"the folder that `regioncheck backup fetch` makes. To give them up, see `regioncheck replica take-archive --accept-loss`, but never in a clone", rpc.ErrRolledBack)

// witnessing has the last epoch that reached each state.
type witnessing struct {
	// excused is one whose comparison has failed or is overdue, and cleared one that needs no more.
	excused, cleared atomic.Uint64
}

func (e *engine) witnessed() bool {
	epoch := e.witnessing.cleared.Load()
	return epoch != 0 && epoch == e.store.Applied().Epoch
}

func (e *engine) hasWitness() bool { return e.cfg.Archive != nil && e.ships() }

func (e *engine) behindBackup(record store.ArchiveRecord) bool {
	return record.LackedIn != 0 && entry.HistoryOf(record.LackedIn) == e.store.Applied().History
}

// awaitWitness returns nil once the backup is no reason to refuse a coordinator.
func (e *engine) awaitWitness(c *call) error {
	for !e.witnessed() {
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
		}
	}
	return nil
}

func (e *engine) witnessLoop() {
	for pause := packPause; e.cfg.Archive != nil && sleep.For(e.ctx, pause) == nil; {
		pause = packPause
		if err := e.compareWithBackup(); err != nil { // The archive's other chores report its failures.
			e.cfg.Log.Debug("the backup has not vouched for the log", "error", err)
			pause = behindPause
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
	excuse := func() { e.witnessing.excused.Store(epoch) }
	var claim pack.Claim
	// An earlier release records no comparison, and may have served this epoch.
	mayHaveServed := record.ComparedIn == 0 || e.witnessed() || e.witnessing.excused.Load() == epoch
	stopped := e.behindBackup(record)
	if stopped {
		claim, err = e.checkLoss(status.Term, claimTimeout)
	} else if !mayHaveServed {
		claim, err = e.checkLoss(status.Term, witnessPatience)
	}
	switch {
	case errors.Is(err, store.ErrParted) && !stopped:
		e.cfg.Log.Error(errBehindBackup.Error())
		return e.changeArchiveRecord(func(r *store.ArchiveRecord) { r.LackedIn = status.Term })
	case stopped && (err != nil || claim.Turn <= 1): // An archive that nobody has taken over has only lost the evidence.
		return errBehindBackup
	case errors.Is(err, store.ErrBehind): // It has lost the lead.
		return err
	}
	excuse() // The record may have to wait, as on full disks.
	if err != nil {
		e.cfg.Log.Warn("serving without the archive's word that the ledger has not been rolled back", "error", err)
	}
	return e.changeArchiveRecord(func(r *store.ArchiveRecord) {
		r.ComparedIn = epoch
		r.LackedIn = 0
	})
}

// checkLoss returns within the given time, even if the archive's client does not.
func (e *engine) checkLoss(term uint64, patience time.Duration) (pack.Claim, error) {
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	var claim pack.Claim
	done := make(chan error, 1)
	e.users.Go(func() {
		var err error
		if claim, err = pack.ReadClaim(ctx, e.cfg.Archive); err == nil {
			err = e.asShipper(term).CheckLoss(ctx, claim)
		}
		done <- err
	})
	select {
	case err := <-done:
		return claim, err
	case <-ctx.Done():
		return pack.Claim{}, ctx.Err()
	}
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

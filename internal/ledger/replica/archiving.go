package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const (
	scrubEvery = time.Minute
	// uploadRate, in bytes a second, is slower than any replica should be.
	uploadRate   = 5 << 20
	claimTimeout = 10 * time.Second
	// lateAfter is how long a pack may wait for the archive before that is a problem.
	lateAfter = time.Hour
)

// The chores that use the archive.
const (
	claimChore   = "use the archive"
	archiveChore = "archive"
	purgeChore   = "purge"
	indexChore   = "index"
)

// archiveLoop is apart from packing, so that a slow archive holds up nothing else. Purging runs beside it.
func (e *engine) archiveLoop() {
	e.users.Go(func() { e.repeat(purgeChore, e.purge) })
	if e.cfg.Archive != nil {
		e.users.Go(e.indexLoop)
		e.users.Go(e.lastListingLoop)
		e.repeat(archiveChore, e.archiveAll)
	}
}

// repeat does a chore until the engine stops.
func (e *engine) repeat(name string, work func() error) {
	c := chore{engine: e, name: name}
	for pause := packPause; sleep.For(e.ctx, pause) == nil; {
		pause = c.done(work())
		if name == purgeChore {
			e.packing.purgeStalled.Store(c.stalled())
		}
	}
}

// standing is the store's. A replica that is replaying the log passes through earlier histories.
func (e *engine) standing() (entry.History, bool) {
	status, history := e.currentStatus(), e.store.Applied().History
	return history, status.Led && !status.Recovering && entry.HistoryOf(status.Term) == history
}

// archiveProblem says why the archive does not work, if there is one, or else why purges do not.
func (e *engine) archiveProblem() string {
	if e.cfg.Archive == nil {
		if e.store.Snapshot().Archived > 0 {
			return "some packs are in an archive, and this replica has no --archive"
		} else if err := e.lacksArchive(); err != nil {
			return err.Error()
		} else if failure, failed := e.packing.failures.Load(purgeChore); failed && e.packing.purgeStalled.Load() {
			return fmt.Sprint(failure)
		}
		return ""
	}
	problems := e.archiveFailures()
	if e.awaitsArchivedList() {
		problems = append(problems, "it serves nobody until it has read the archive's erasures and revocations, or is started without --archive")
	}
	if e.awaitsWitness() {
		problems = append(problems, unwitnessed)
	}
	if unsettled := e.unsettled.Load(); unsettled != nil && !strings.Contains(strings.Join(problems, ""), *unsettled) {
		problems = append(problems, *unsettled)
	}
	for name := range e.packing.lost.Range {
		problems = append(problems, fmt.Sprint(name, " is missing or altered"))
		break
	}
	if wait := e.store.ArchiveWait(); wait > lateAfter && len(problems) == 0 {
		problems = append(problems, fmt.Sprintf("a pack has waited %v for the archive, which takes packs more slowly than they are made", wait.Round(time.Minute)))
	}
	if age := e.backupAge(); age > backupLateAfter {
		problems = append(problems, fmt.Sprintf("the backup in the archive is %v behind", age.Round(time.Minute)))
	}
	return strings.Join(problems, "; ")
}

// archiveFailures returns each chore's, since one that lasts, as under an object lock, must hide no other.
func (e *engine) archiveFailures() (failures []string) {
	if failure, failed := e.packing.failures.Load(claimChore); failed { // The others follow from it.
		return []string{fmt.Sprint(failure)}
	}
	for _, name := range []string{archiveChore, purgeChore, indexChore, listChore, shipChore, compactChore, lastListingChore} {
		if failure, failed := e.packing.failures.Load(name); failed {
			failures = append(failures, fmt.Sprint(failure))
		}
	}
	return failures
}

func (e *engine) purge() error {
	err := e.purger.Purge(e.ctx)
	if info := e.packing.scrubbed.Swap(nil); info != nil && err == nil {
		err = e.purger.Recheck(e.ctx, info)
	}
	if err == nil {
		err = e.purger.RecheckDoubts(e.ctx)
	}
	e.noteLoss(err)
	return err
}

func (e *engine) archiveAll() error {
	for {
		e.letUploaderGo()
		info, err := e.purger.Archive(e.ctx)
		if e.noteLoss(err); info == nil || err != nil {
			return err
		}
		e.packing.lost.Delete(info.Name())
	}
}

// uploads reports whether this replica is the first to send packs. That is the leader's last heir, which has the least to pass on.
func (e *engine) uploads() bool {
	status := e.currentStatus()
	leader := e.cfg.Identity.Name
	if !status.Leader {
		leader = e.measured.leader(status.Cluster, status.Term)
	}
	return cmp.Or(e.measured.lastHeir(leader), leader) == e.cfg.Identity.Name
}

// letUploaderGo waits a while for the next pack to be in the archive, or each replica would send it at once.
func (e *engine) letUploaderGo() {
	info, _ := e.store.Unarchived() // Archive meets any error again
	if info == nil {
		return
	}
	patience := 2*packPause + time.Duration(info.Bytes)*time.Second/uploadRate
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	for ctx.Err() == nil && !e.uploads() {
		if err := e.store.Packs().Uploaded(ctx, info); !pack.Lost(err) {
			return
		}
		_ = sleep.For(ctx, patience/20)
	}
}

// scrubLoop reads one whole pack after another. It starts anywhere, so that replicas share the
// archive among them, and restarts do not keep it at the beginning.
func (e *engine) scrubLoop() {
	scrubber := chore{engine: e, name: "scrub"}
	for next := rand.IntN(1 << 30); sleep.For(e.ctx, cmp.Or(e.cfg.ScrubEvery, scrubEvery)) == nil; next++ {
		// An operator or a peer may have put a lost pack back.
		for _, lost := range e.packing.lost.Range {
			if info, _ := lost.(*pack.Info); e.scrub(info) != nil {
				break
			}
		}
		if packs := e.store.Snapshot().Packs; len(packs) > 0 {
			scrubber.done(e.scrub(&packs[next%len(packs)]))
		}
	}
}

func (e *engine) scrub(info *pack.Info) error {
	ctx, cancel := context.WithTimeout(e.ctx, store.WholePackTimeout)
	defer cancel()
	err := e.store.Packs().Check(ctx, info)
	if _, wasLost := e.packing.lost.Load(info.Name()); wasLost && err == nil && e.cfg.Archive != nil {
		e.purger.PurgeAgain() // It has come from a copy, perhaps with others that no read had missed.
	}
	if err != nil && e.store.ReadsUntil(ctx).HasExpired(info) {
		err = nil // any replica may have deleted it
	}
	if err == nil {
		e.packing.lost.Delete(info.Name())
		e.packing.scrubbed.Store(info)
	}
	e.noteLoss(err)
	return err
}

// noteLoss has a pack repaired if the error shows it to be missing or altered, or its file cannot be read.
func (e *engine) noteLoss(err error) {
	failure, ok := errors.AsType[*pack.Error](err)
	if !ok || failure.Archived && !pack.Lost(err) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return
	}
	if _, known := e.packing.lost.Swap(failure.Info.Name(), failure.Info); !known {
		e.cfg.Log.Error("a pack is lost; asking the other replicas for a copy", "error", err)
	}
	offer(e.packing.repairs, failure.Info)
}

// restorePack puts a peer's copy on disk. If there is an archive, it goes there in its turn.
func (e *engine) restorePack(info *pack.Info) {
	e.packing.changing.Lock()
	defer e.packing.changing.Unlock()
	for name := range e.peers.all() {
		if _, lost := e.packing.lost.Load(info.Name()); lost && !e.full() && e.store.ForgetPurged() == nil &&
			e.source(name).CopyPack(e.ctx, info, e.store.Packs()) == nil {
			e.packing.lost.Delete(info.Name())
			e.purger.Replaced(info)
			e.cfg.Log.Warn("repaired a pack", "pack", info.Name(), "from", name)
		}
	}
}

func (e *engine) lostPacks() (count int) {
	for range e.packing.lost.Range {
		count++
	}
	return count
}

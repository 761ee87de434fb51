package replica

import (
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
)

const (
	noteChore = "note the erasures"
	// leastNoteRoom is the free space that the disk of the credentials folder needs, for the next changes' lines.
	leastNoteRoom = 256 << 10
)

// NoteProblem says why the replica cannot note changes beside its credentials, if it cannot or is about to fail. As the
// leader it could then answer no erasure or revocation.
func (r *Replica) NoteProblem() (problem error) {
	const cost = "as the leader it can answer no erasure or revocation"
	if usage, err := r.cfg.CredentialsFS.GetDiskUsage(r.cfg.Credentials); err == nil && usage.AvailBytes < leastNoteRoom {
		return errors.New("the disk of its credentials folder is full, so " + cost)
	}
	_ = r.use(func(e *engine) { // A replica with no engine reports that.
		if failure, failed := e.packing.failures.Load(noteChore); failed {
			problem = fmt.Errorf("%s, since it %v", cost, failure)
		}
	})
	return problem
}

// removalLoop notes removals beside the credentials, and gives an idle log the entries that their cut needs.
func (e *engine) removalLoop() {
	noter := chore{engine: e, name: noteChore}
	for pause := packPause; sleep.For(e.ctx, pause) == nil; {
		if e.store.Applied().Index > 0 {
			pause = noter.done(e.noteRemovals())
		}
		if now := e.clock.NowMs(); e.currentStatus().Leader && now-e.store.Applied().TimeMs > headAgeMs && e.store.AwaitsTime(now) {
			_, _ = e.propose(entry.KindSave, nil) // it is tried again, here or by the next leader
		}
	}
}

// noteRemovals returns once the note has every removal that has been applied.
func (e *engine) noteRemovals() error {
	e.noting.Lock()
	defer e.noting.Unlock()
	aside, err := e.note.Keep(e.store)
	if aside != "" {
		e.cfg.Log.Error("the list of erasures is damaged or another ledger's; making it again from the log", "kept_as", aside)
	}
	return err
}

// yieldEvery keeps replicas that all fail to write their lists from passing the lead round and round.
const yieldEvery = 10 * time.Second

// yieldToLister hands the lead to another replica, which may be able to write its list.
func (e *engine) yieldToLister() {
	e.post(func() {
		if time.Since(e.yieldedAt) > yieldEvery && e.node.HandOver() {
			e.yieldedAt = time.Now()
		}
	})
}

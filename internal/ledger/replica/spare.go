package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

// A spare that has begun to copy the ledger is taken out of it again if it fails, or if the dead replica returns. No later erasure
// would reach that copy, so the spare deletes it.
//
// That loses nothing. It takes the word of a leader of the same history, whose membership is no older than any that the spare
// knows, and so the ledger has gone on without that copy. If it is called on again meanwhile, it is a learner with an empty disk.
// A copy from before a restore or a force may have verdicts that the ledger lacks, and is left to the operator.

// A stoodDownError ends the engine of a spare that this view of a leader's leaves out.
type stoodDownError struct{ view entry.View }

func (stoodDownError) Error() string { return "deleting a spare's copy of the ledger" }

// spareCopy has versions of the membership. Each start forgets them, so a spare that has been called on empties its folder once more.
type spareCopy struct {
	// calledIn is the last that a peer was heard to list this replica in. emptiedIn is the last for which it emptied its folder.
	calledIn, emptiedIn atomic.Uint64
}

func (r *Replica) isSpare() bool { return r.cfg.Spare != nil && r.cfg.Spare() }

// noteCalled takes a peer's view. A spare fetches nothing from a peer without hearing it.
func (r *Replica) noteCalled(view entry.View) {
	if _, member := view.Replica(r.cfg.Identity.Name); member && view.Version > r.spare.calledIn.Load() {
		r.spare.calledIn.Store(view.Version)
	}
}

// emptied reports whether this spare has deleted its copy, and has been given nothing since.
func (e *engine) emptied() bool {
	last, _ := e.store.LastIndex() // It never fails.
	return last == 0 && e.spare.emptiedIn.Load() > e.spare.calledIn.Load()
}

// watchStandDown returns a stoodDownError once the data folder is to be emptied.
func (e *engine) watchStandDown() error {
	for sleep.For(e.ctx, reopenPause) == nil {
		if !e.isSpare() || e.standsBy() || e.emptied() {
			continue
		}
		status := e.currentStatus()
		for _, leader := range e.measured.leaders() {
			_, member := leader.View.Replica(e.cfg.Identity.Name)
			sameLedger := status.Cluster == 0 || status.Cluster == leader.Cluster
			latest := leader.View.Version >= status.View.Version && leader.View.Version > e.spare.calledIn.Load()
			if !member && sameLedger && latest && e.store.OnlyOf(leader.View.History) {
				return stoodDownError{leader.View}
			}
		}
	}
	return context.Cause(e.ctx)
}

// emptyFolder needs the store to be closed. The copies of writes in the credentials folder cannot be read without their key.
func (r *Replica) emptyFolder(view entry.View) {
	err := errors.Join(r.cfg.FS.RemoveAll(r.cfg.FS.PathJoin(r.cfg.Dir, copyKeyFile)), store.Empty(r.cfg.FS, r.cfg.Dir, view.History))
	if err != nil {
		r.cfg.Log.Error("cannot delete this spare's copy of the ledger", "dir", r.cfg.Dir, "error", err)
		return
	}
	r.spare.emptiedIn.Store(view.Version)
	r.cfg.Log.Info("this spare is no member of the ledger, and has emptied its data folder", "dir", r.cfg.Dir)
}

// leaders returns the announcement of each peer that is heard to lead, by its name.
func (m *measurements) leaders() map[string]*rpc.Announcement {
	m.mu.Lock()
	defer m.mu.Unlock()
	leaders := map[string]*rpc.Announcement{}
	for name, b := range m.announcements {
		if b.value.Leader && time.Since(b.at) < rpc.Silence {
			leaders[name] = b.value
		}
	}
	return leaders
}

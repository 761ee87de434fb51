package replica

import (
	"context"
	"errors"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

// A spare that has begun to copy the ledger is taken out of it again if it fails, or if the dead replica returns. No later erasure
// would reach that copy, so the spare deletes it.
//
// That loses nothing. It takes the word of a peer of the same history that leads or follows, and whose membership is no older than any
// that the spare knows. So the ledger has gone on without that copy. If it is called on again meanwhile, it is a learner with an empty disk.
// A follower's word must do, since the spare has no link to a leader that joined after it had left.
// A copy from before a restore or a force may have verdicts that the ledger lacks, and is left to the operator.

// A stoodDownError ends the engine of a spare that this view of a peer's leaves out.
type stoodDownError struct{ view entry.View }

func (stoodDownError) Error() string { return "deleting a spare's copy of the ledger" }

func (r *Replica) isSpare() bool { return r.cfg.Spare != nil && r.cfg.Spare() }

// noteCalled takes a peer's view. A spare fetches nothing from a peer without hearing it.
func (r *Replica) noteCalled(view entry.View) {
	if _, member := view.Replica(r.cfg.Identity.Name); member && view.Version > r.calledIn.Load() {
		r.calledIn.Store(view.Version)
	}
}

// emptied reports whether this is a spare whose data folder has nothing of a ledger. It asks only the disk, so that a restart
// forgets nothing, and a folder that an operator has emptied counts whichever peers are heard.
func (e *engine) emptied() bool { return e.isSpare() && e.store.HoldsNothing() }

// watchStandDown returns a stoodDownError once the data folder is to be emptied.
func (e *engine) watchStandDown() error {
	for sleep.For(e.ctx, reopenPause) == nil {
		if !e.isSpare() || e.standsBy() || e.emptied() {
			continue
		}
		status := e.currentStatus()
		for _, peer := range e.measured.heard(takesPart) {
			_, member := peer.View.Replica(e.cfg.Identity.Name)
			sameLedger := status.Cluster == 0 || status.Cluster == peer.Cluster
			latest := peer.View.Version >= status.View.Version && peer.View.Version > e.calledIn.Load()
			if !member && sameLedger && latest && e.store.OnlyOf(peer.View.History) {
				return stoodDownError{peer.View}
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
	r.cfg.Log.Info("this spare is no member of the ledger, and has emptied its data folder", "dir", r.cfg.Dir)
}

func takesPart(b *rpc.Announcement) bool { return b.Leader || b.HearsLeader && !b.Excluded }

// leaders returns the announcement of each peer that is heard to lead, by its name.
func (m *measurements) leaders() map[string]*rpc.Announcement {
	return m.heard(func(b *rpc.Announcement) bool { return b.Leader })
}

// heard returns the announcements that are fresh and pass a test, by their peers' names.
func (m *measurements) heard(passes func(*rpc.Announcement) bool) map[string]*rpc.Announcement {
	m.mu.Lock()
	defer m.mu.Unlock()
	heard := map[string]*rpc.Announcement{}
	for name, b := range m.announcements {
		if passes(b.value) && time.Since(b.at) < rpc.Silence {
			heard[name] = b.value
		}
	}
	return heard
}

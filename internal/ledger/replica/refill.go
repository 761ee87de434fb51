package replica

import (
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

// Damage that no copy of an entry can mend has one way out: the replica moves its files aside, and recovers as any that lost its disk.

// startAfresh does that, and returns what is now wrong. It waits until a majority of the others have their folders
// open, so that a fault which strikes most replicas at once leaves every file where it was.
func (r *Replica) startAfresh(cause error) error {
	view, err := r.loadView()
	if err != nil {
		return err
	}
	r.publish(consensus.Status{Recovering: true, View: view}) // which links it to its peers
	if r.measured.open(view.Voters()) < view.Quorum() {
		return fmt.Errorf("%w; it is filled again once most of the other replicas run, and otherwise restore a backup", cause)
	}
	aside, err := store.MoveAside(r.cfg.FS, r.cfg.Dir, view.History)
	if err != nil {
		return errors.Join(cause, err)
	}
	r.metrics.damaged.Inc()
	r.cfg.Log.Error("moved the damaged files aside, and catching up from the other replicas; check the disk", "to", aside, "error", cause)
	return errRepaired
}

// open counts the named peers that are heard to have a ledger in their data folders.
func (m *measurements) open(names []string) (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range names {
		if b, heard := m.announcements[name]; heard && b.value.Cluster != 0 && !b.value.Excluded && time.Since(b.at) < rpc.Silence {
			count++
		}
	}
	return count
}

// dropAside deletes those files once the replica has caught up, since no erasure would reach them.
func (e *engine) dropAside() {
	for {
		status, news := e.watchStatus()
		if status.Led && !status.Recovering {
			if err := e.store.DropAside(entry.HistoryOf(status.Term)); err != nil {
				e.cfg.Log.Error("cannot delete the damaged files that were moved aside", "error", err)
			}
			return
		}
		select {
		case <-news:
		case <-e.ctx.Done():
			return
		}
	}
}

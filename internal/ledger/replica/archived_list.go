package replica

import (
	"context"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// The archive outlives the replicas, so the leader keeps a copy of the list there. After a recovery, each replica adds the
// erasures in that copy to its own list. A history writes its own copy only after that, which tells later starts that it is done.

var archivedLists = version.Since(version.V2, "copies of the list of erasures in the archive")

const (
	listChore = "keep the list of erasures in the archive"
	// firstLookTimeout is how long coordinators wait for an archive when a recovered replica starts.
	firstLookTimeout = 5 * time.Second
	// listTimeout bounds one put of the list, which commands wait for.
	listTimeout = 2 * time.Minute
	// archivePatience is how long one request waits for that.
	archivePatience = 4 * time.Second
)

func (e *engine) archivedListLoop() {
	var read entry.History // the history for which the archive's copy has been read
	readOnce := func(timeout time.Duration) (err error) {
		history := e.store.Applied().History
		if history != read && history.Floor() > 0 {
			ctx, cancel := context.WithTimeout(e.ctx, timeout)
			defer cancel()
			err = e.readArchivedList(ctx, history)
		}
		if err == nil {
			read = history
		}
		return err
	}
	if e.cfg.Archive != nil {
		_ = readOnce(firstLookTimeout) // it is tried again
	}
	close(e.lookedInArchive)

	lister, archiver := chore{engine: e, name: listChore}, store.ListArchiver{Purger: e.purger, Signer: e.cfg.Identity}
	for pause := packPause; e.cfg.Archive != nil && sleep.For(e.ctx, pause) == nil; {
		err := readOnce(store.WholePackTimeout)
		if status := e.currentStatus(); err == nil && status.Leader && e.repaid.Load() && archivedLists.On(e.store.Applied().Version) {
			ctx, cancel := context.WithTimeout(e.ctx, listTimeout)
			rev := e.store.Applied().Rev
			if err = archiver.Keep(ctx, status.Term); err == nil {
				e.archivedRev.Store(rev)
			}
			cancel()
		}
		pause = lister.done(err)
	}
}

// awaitArchive answers once the archive's list has all that was listed before the request. A ledger that cannot write to its
// archive waits too, whatever the cause: nothing tells a rehearsal from a restore that has yet to take the archive over.
func (e *engine) awaitArchive(c *call, _ []byte) ([]byte, error) {
	if err := e.linearize(); err != nil {
		return nil, err
	} else if e.lacksArchive() != nil {
		return nil, entry.ErrArchive
	} else if e.cfg.Archive == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, archivePatience)
	defer cancel()
	for rev := e.store.Applied().Rev; e.archivedRev.Load() < rev; {
		if !e.currentStatus().Leader || e.ctx.Err() != nil {
			return nil, errStopped
		} else if sleep.For(ctx, packPause/10) != nil {
			return nil, entry.ErrArchive
		}
	}
	return nil, nil
}

// readArchivedList takes only erasures and expiries from before the recovery. The other changes may be an intruder's, which
// the operator has restored to undo. And whoever can write to the archive could keep a key's creation, and delete its revocation.
func (e *engine) readArchivedList(ctx context.Context, history entry.History) error {
	founding, err := e.store.Term(1)
	if err != nil {
		return err
	}
	if done, err := store.HasArchivedList(ctx, e.cfg.Archive, founding, history); done || err != nil {
		return err
	}
	trust := store.ListTrust{Signers: e.cfg.Identity.Signers(), Revokes: e.cfg.Revokes, Lacks: e.store.Lacks}
	list, faults, err := store.ReadArchivedList(ctx, e.cfg.Archive, founding, trust)
	if err != nil {
		return err
	}
	if len(faults) > 0 {
		e.cfg.Log.Error("part of the archive's list cannot be verified and is not applied, so some erasures may be undone", "objects", faults)
	}
	if list.List, err = e.store.Lacks(list.List); err != nil {
		return err
	}
	list.Removals = slices.DeleteFunc(list.Removals, func(r entry.Removal) bool { return max(r.UpTo, r.LostUpTo) >= history.Floor() })
	list.Lasting = slices.DeleteFunc(list.Lasting, func(l entry.Lasting) bool {
		erases := e.cfg.Erases != nil && e.cfg.Erases(&l)
		if !erases {
			e.cfg.Log.Error("the archive lists a change that the recovery lost: unless another list brings it, repeat it, or restore again with --archive",
				"change", l.What, "made", time.UnixMilli(l.AtMs).UTC())
		}
		return !erases
	})
	if list.Len() == 0 {
		return nil
	}
	return e.owe(list)
}

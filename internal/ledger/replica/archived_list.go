package replica

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// The archive outlives the replicas, so the leader keeps a copy of the list there. After a recovery, each replica adds the
// erasures and revocations in that copy to its own list. A history writes its own copy only after that, which tells later starts that it is done.

var archivedLists = version.Since(version.V2, "copies of the list of erasures in the archive")

const (
	listChore = "keep the list of erasures in the archive"
	// firstLookTimeout is how long coordinators wait for an archive when a recovered replica starts.
	firstLookTimeout = 5 * time.Second
	// listTimeout bounds one put of the list, which commands wait for.
	listTimeout = 2 * time.Minute
	// archivePatience is how long one request waits for that.
	archivePatience = 4 * time.Second

	revocationsSuffix = "-revocations"
)

func (e *engine) archivedListLoop() {
	if e.cfg.Archive != nil {
		_ = e.readArchivedListOnce(firstLookTimeout) // it is tried again
	}
	close(e.lookedInArchive)

	lister := chore{engine: e, name: listChore}
	archiver := store.ListArchiver{Purger: e.purger, Signer: e.cfg.Identity}
	for pause := packPause; e.cfg.Archive != nil && sleep.For(e.ctx, pause) == nil; {
		err := e.readArchivedListOnce(store.WholePackTimeout)
		if status := e.currentStatus(); err == nil && status.Leader && e.repaid.Load() && archivedLists.On(e.store.Applied().Version) {
			err = e.keepArchivedList(&archiver, status.Term)
		}
		pause = lister.done(err)
	}
}

// readArchivedListOnce reads it once in each history that follows a restore or a force.
func (e *engine) readArchivedListOnce(timeout time.Duration) error {
	history := e.store.Applied().History
	if history.Floor() == 0 || entry.History(e.listReadIn.Load()) == history {
		return nil
	}
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	err := e.readArchivedList(ctx, history)
	if err == nil {
		e.listReadIn.Store(uint64(history))
	}
	return err
}

// awaitsArchivedList reports whether the archive may have erasures or revocations that a restore or a force has lost.
func (e *engine) awaitsArchivedList() bool {
	history := max(e.store.Applied().History, entry.HistoryOf(e.currentStatus().Term))
	if e.cfg.Archive == nil || history.Floor() == 0 || entry.History(e.listReadIn.Load()) == history {
		return false
	}
	record, _, err := e.store.ArchiveRecord()
	return err != nil || record.Used && record.ListRead != history
}

// keepArchivedList is for a leader whose log has all that is on its own list.
func (e *engine) keepArchivedList(archiver *store.ListArchiver, term uint64) error {
	read := entry.History(e.listReadIn.Load())
	_ = e.changeArchiveRecord(func(r *store.ArchiveRecord) { r.ListRead = read }) // It is tried again, and only spares a later start the wait.
	ctx, cancel := context.WithTimeout(e.ctx, listTimeout)
	defer cancel()
	rev := e.store.Applied().Rev
	if err := archiver.Keep(ctx, term); err != nil {
		return err
	}
	if err := archiver.RetireAbandoned(ctx, e.takeFromArchivedList); err != nil {
		return err
	}
	e.archivedRev.Store(rev)
	return nil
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

func (e *engine) readArchivedList(ctx context.Context, history entry.History) error {
	founding, err := e.store.Term(1)
	if err != nil {
		return err
	}
	if done, err := store.HasArchivedList(ctx, e.cfg.Archive, founding, history); done || err != nil {
		return err
	}
	return e.takeFromArchivedList(ctx, founding, history)
}

// takeFromArchivedList takes only revocations, and the erasures and expiries of verdicts from before a history. The other changes may be an
// intruder's, which the operator has restored to undo. And whoever can write to the archive could keep a key's creation, and delete its revocation.
func (e *engine) takeFromArchivedList(ctx context.Context, founding uint64, history entry.History) error {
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
	foreign := func(r entry.Removal) bool { return max(r.UpTo, r.LostUpTo) >= history.Floor() }
	var renumbered []entry.Removal
	for _, r := range list.Removals {
		if abandoned := history != e.store.Applied().History; abandoned && foreign(r) && !r.Expiry() {
			if r, err = e.renumber(ctx, r); err != nil {
				return err
			}
			renumbered = append(renumbered, r)
		}
	}
	list.Removals = append(slices.DeleteFunc(list.Removals, foreign), renumbered...)
	revocations, err := e.store.Lacks(entry.List{Lasting: e.revocationsIn(list.Lasting)})
	if err != nil {
		return err
	}
	list.Lasting = slices.DeleteFunc(list.Lasting, func(l entry.Lasting) bool {
		erases := e.cfg.Erases != nil && e.cfg.Erases(&l)
		if !erases {
			e.cfg.Log.Error("the archive lists a change that the recovery lost, and only its revocations are applied: unless another list brings the rest, repeat it, or restore again with --archive",
				"change", l.What, "made", time.UnixMilli(l.AtMs).UTC())
		}
		return !erases
	})
	list.Lasting = append(list.Lasting, revocations.Lasting...)
	if list.Len() == 0 {
		return nil
	}
	return e.owe(list)
}

// renumber makes an abandoned history's erasure cover the verdicts that this ledger had saved by its time.
func (e *engine) renumber(ctx context.Context, r entry.Removal) (entry.Removal, error) {
	last := entry.Query{Tenant: r.Tenant, ToMs: cmp.Or(r.KeptFromMs, r.AtMs), Limit: 1}
	before, err := e.store.ReadsUntil(ctx).Latest(last)
	for err == nil && len(before.Saved) == 0 && before.More {
		last.After = before.Next
		before, err = e.store.ReadsUntil(ctx).Latest(last)
	}
	own := entry.Removal{ID: r.ID, Tenant: r.Tenant, Subject: r.Subject, KeptFromMs: r.KeptFromMs, AtMs: r.AtMs, By: r.By, MadeIn: e.store.Applied().History}
	if len(before.Saved) > 0 {
		own.UpTo = before.Saved[0].Seq
	}
	return own, err
}

// revocationsIn returns the parts of the changes that only revoke. Each has an id of its own, so that a list can still bring the whole.
func (e *engine) revocationsIn(changes []entry.Lasting) (parts []entry.Lasting) {
	if e.cfg.OnlyRevokes == nil {
		return nil
	}
	taken := map[string]bool{}
	takes := func(w entry.Write) bool {
		lifted := taken[w.Key] && len(w.Value) == 0 // as a hold is
		return lifted || e.cfg.OnlyRevokes(w)
	}
	for _, part := range slices.SortedStableFunc(slices.Values(changes), func(a, b entry.Lasting) int { return cmp.Compare(a.After, b.After) }) {
		part.ID = strings.TrimSuffix(part.ID, revocationsSuffix) + revocationsSuffix
		part.Writes = slices.DeleteFunc(slices.Clone(part.Writes), func(w entry.Write) bool { return !takes(w) })
		for _, w := range part.Writes {
			taken[w.Key] = true
		}
		if len(part.Writes) > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

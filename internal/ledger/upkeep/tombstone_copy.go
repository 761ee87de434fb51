package upkeep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const (
	// firstLookTimeout is how long coordinators wait for an archive when a recovered replica starts.
	firstLookTimeout = 5 * time.Second
	// listTimeout bounds one put of the list, which commands wait for.
	listTimeout = 2 * time.Minute
	// archivePatience is how long one request waits for that.
	archivePatience = 4 * time.Second

	lastHistory entry.History = math.MaxInt64

	revocationsSuffix = "-revocations"
)

// A TombstoneCopy is the tombstone log's copy in the archive, which outlives the replicas. The leader writes it. After a recovery, each
// replica adds the erasures and revocations in that copy to its own log. A history writes its own copy only after that, which tells
// later starts that it is done.
//
// Only run's goroutine sets readIn and archivedRev. Any may read them.
type TombstoneCopy struct {
	*host
	fence      *store.Fence
	tombstones *TombstoneLog
	// compared is the Comparison's. Nothing is written before it holds.
	compared func() bool

	// looked closes after the first try at reading the copy.
	looked chan struct{}
	// readIn is the history in which that last succeeded.
	readIn atomic.Uint64
	// unsettled says which of its objects need an operator's ruling.
	unsettled atomic.Pointer[string]
	// archivedRev is the revision up to which this replica, as the leader, has written it.
	archivedRev atomic.Uint64
}

func (a *TombstoneCopy) run() {
	if a.cfg.Archive != nil {
		_ = a.readOnce(firstLookTimeout) // it is tried again
	}
	close(a.looked)

	lister := a.chores.begin(listChore)
	archiver := store.ListArchiver{Store: a.store, Fence: a.fence, Signer: a.cfg.Identity, Take: a.takeSurveyed}
	archiver.Survey = func(ctx context.Context) (*store.ListSurvey, error) {
		trust, _, err := a.trust(ctx)
		if err = cmp.Or(err, a.ledger.Linearize()); err != nil {
			return nil, err
		}
		trust.Whole = true
		return a.store.SurveyLists(ctx, trust, 0, lastHistory)
	}
	for pause := chorePause; a.cfg.Archive != nil && sleep.For(a.ctx, pause) == nil; {
		err := a.readOnce(store.WholePackTimeout)
		if status := a.ledger.Status(); err != nil || !status.Leader {
			a.noteUnsettled(err)
		} else if a.tombstones.Replayed() && a.compared() {
			err = a.write(&archiver, status.Term)
			a.noteUnsettled(archiver.Unsettled)
		}
		pause = lister.done(err)
	}
}

// noteUnsettled keeps the error for the replica's status, if it asks for a ruling.
func (a *TombstoneCopy) noteUnsettled(err error) {
	if errors.Is(err, store.ErrUnsettled) {
		a.unsettled.Store(new(err.Error()))
	} else {
		a.unsettled.Store(nil)
	}
}

// readOnce reads it once in each history that follows a restore or a force.
func (a *TombstoneCopy) readOnce(timeout time.Duration) error {
	history := a.store.Applied().History
	if history.Floor() == 0 || entry.History(a.readIn.Load()) == history {
		return nil
	}
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	defer cancel()
	err := a.read(ctx, history)
	if err == nil {
		a.readIn.Store(uint64(history))
		a.noteUnsettled(nil)
	}
	return err
}

// unread reports whether the archive may have erasures or revocations that a restore or a force has lost.
func (a *TombstoneCopy) unread() bool {
	history := max(a.store.Applied().History, entry.HistoryOf(a.ledger.Status().Term))
	if a.cfg.Archive == nil || history.Floor() == 0 || entry.History(a.readIn.Load()) == history {
		return false
	}
	record, _, err := a.store.ArchiveRecord()
	return err != nil || record.ListRead != history
}

// write is for a leader whose log has all that is on its own list.
func (a *TombstoneCopy) write(archiver *store.ListArchiver, term uint64) error {
	read := entry.History(a.readIn.Load())
	// It is tried again, and only spares a later start the wait.
	_ = a.changeArchiveRecord(func(r *store.ArchiveRecord) { r.ListRead, r.Restore = read, store.RestoreRecord{} })
	ctx, cancel := context.WithTimeout(a.ctx, listTimeout)
	defer cancel()
	rev := a.store.Applied().Rev
	if err := archiver.Keep(ctx, term); err != nil {
		return err
	}
	a.archivedRev.Store(rev)
	return nil
}

// Await returns once the archive's list has all that was listed before the request. A ledger that cannot write to its
// archive waits too, whatever the cause: nothing tells a rehearsal from a restore that has yet to take the archive over.
func (a *TombstoneCopy) Await(ctx context.Context) error {
	if err := a.ledger.Linearize(); err != nil {
		return err
	} else if a.lacksArchive() != nil {
		return entry.ErrArchive
	} else if a.cfg.Archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	for rev := a.store.Applied().Rev; a.archivedRev.Load() < rev; {
		if !a.ledger.Status().Leader || a.ctx.Err() != nil {
			return ErrStopped
		} else if sleep.For(ctx, chorePause/10) != nil {
			return entry.ErrArchive
		}
	}
	return nil
}

func (a *TombstoneCopy) read(ctx context.Context, history entry.History) error {
	founding, err := a.store.Term(1)
	if err != nil {
		return err
	}
	if done, err := store.HasArchivedList(ctx, a.cfg.Archive, founding, history); done || err != nil {
		return err
	}
	trust, judged, err := a.trust(ctx)
	if err != nil {
		return err
	}
	list, faults, err := store.ReadArchivedList(ctx, a.cfg.Archive, founding, trust)
	switch {
	case err != nil:
		return err
	case len(faults) > 0 && !judged:
		return store.Unsettled(faults, nil)
	case len(faults) > 0:
		a.cfg.Log.Warn("part of the archive's list cannot be verified now, so only what the recovery took from it is applied", "objects", faults)
	}
	list.Removals = slices.DeleteFunc(list.Removals, func(r entry.Removal) bool { return numberedIn(history, r) && !a.cutsDown(r) })
	return a.take(list)
}

// trust also reports whether the lists of earlier histories have been judged, by the operator of a restore or by a leader.
func (a *TombstoneCopy) trust(ctx context.Context) (_ store.ListTrust, judged bool, _ error) {
	trust := store.ListTrust{Signers: a.cfg.Identity.Signers(), Revokes: a.cfg.Revokes, Lacks: a.store.Lacks}
	record, _, err := a.store.ArchiveRecord()
	if err == nil {
		trust.Ruling, err = store.ReadListRuling(ctx, a.cfg.Archive, trust.Signers)
	}
	if history := a.store.Applied().History; record.Restore.History != history {
		return trust, record.ListRead == history, err
	}
	revoked, replaced := trust.Signers.Revoked, strings.Fields(record.Restore.Succeeds)
	trust.Signers.Revoked = func(fingerprint string) bool { return revoked(fingerprint) && !slices.Contains(replaced, fingerprint) }
	return trust, record.Restore.ListJudged, err
}

// compare comes before an epoch serves, since the list can show more than the backup. lost says that the backup has shown a loss.
func (a *TombstoneCopy) compare(claim pack.Claim, comparedIn uint64, lost bool) error {
	ctx, cancel := context.WithTimeout(a.ctx, listTimeout)
	defer cancel()
	survey, err := a.surveyAtStart(ctx, claim, comparedIn, lost)
	if err != nil {
		return err
	}
	if err := store.Unsettled(survey.Unverified, survey.Undecided); err != nil {
		a.noteUnsettled(err)
		return err
	}
	if lost {
		if err := a.passGivenUpLog(ctx); err != nil {
			return err
		}
	}
	return a.takeSurveyed(ctx, survey)
}

// surveyAtStart leaves out what cannot be verified, unless there is another sign of a loss: the backup's word, or a later history
// in an archive that has changed hands. Otherwise any stray object would stop a start. It stays, and fails the status.
func (a *TombstoneCopy) surveyAtStart(ctx context.Context, claim pack.Claim, comparedIn uint64, lost bool) (*store.ListSurvey, error) {
	trust, _, err := a.trust(ctx)
	if err != nil {
		return nil, err
	}
	if lost {
		if _, err := a.fence.CheckClaim(ctx); err != nil && !errors.Is(err, store.ErrWatching) {
			return nil, err
		}
		return a.store.SurveyLists(ctx, trust, 0, lastHistory)
	}
	own, survey, later := a.store.Applied().History, new(store.ListSurvey), new(store.ListSurvey)
	hasEnd, err := a.store.HasEndOfList(ctx, trust, comparedIn)
	if err == nil && !hasEnd {
		survey, err = a.store.SurveyLists(ctx, trust, own, own)
	}
	if err == nil && claim.Turn > 1 {
		later, err = a.store.SurveyLists(ctx, trust, own+1, lastHistory)
	}
	if err != nil {
		return nil, err
	}
	survey.Unverified = later.Unverified
	return survey, nil
}

// takeSurveyed is for the leader, and returns once the ledger has applied what it takes.
func (a *TombstoneCopy) takeSurveyed(ctx context.Context, survey *store.ListSurvey) (err error) {
	for history, list := range survey.ToTake {
		own := a.store.Applied().History
		if history >= own {
			err = a.passGivenUpLog(ctx)
		}
		if err == nil && history != own {
			err = a.renumberAll(ctx, list, history)
		}
		if err == nil {
			err = a.take(list)
		}
		if err != nil {
			return err
		}
	}
	if len(survey.ToTake) == 0 {
		return nil
	}
	return a.tombstones.Replay()
}

// numberedIn reports whether a removal's numbers reach into a history.
func numberedIn(history entry.History, r entry.Removal) bool {
	return max(r.UpTo, r.LostUpTo) >= history.Floor()
}

// cutsDown reports whether a removal is an earlier history's erasure, which this ledger ends where its own begins.
// Its numbers can be higher than this history's if they jumped while clocks were ahead.
func (a *TombstoneCopy) cutsDown(r entry.Removal) bool {
	applied := a.store.Applied()
	return !r.Expiry() && r.MadeIn != 0 && r.MadeIn < applied.History
}

// renumberAll fits the list of an abandoned history to this ledger. It drops the expiries of that history's verdicts.
func (a *TombstoneCopy) renumberAll(ctx context.Context, list *store.Note, abandoned entry.History) (err error) {
	list.List, err = a.store.Lacks(list.List)
	list.Removals = slices.DeleteFunc(list.Removals, func(r entry.Removal) bool { return r.Expiry() && numberedIn(abandoned, r) })
	for i, r := range list.Removals {
		if err == nil && numberedIn(abandoned, r) {
			list.Removals[i], err = a.renumber(ctx, r)
		}
	}
	return err
}

// take takes only revocations, erasures and expiries. The other changes may be an
// intruder's, which the operator has restored to undo. And whoever can write to the archive could keep a key's creation, and delete its revocation.
func (a *TombstoneCopy) take(list *store.Note) (err error) {
	if list.List, err = a.store.Lacks(list.List); err != nil {
		return err
	}
	revocations, err := a.store.Lacks(entry.List{Lasting: a.revocationsIn(list.Lasting)})
	if err != nil {
		return err
	}
	list.Lasting = slices.DeleteFunc(list.Lasting, func(l entry.Lasting) bool {
		erases := a.cfg.Erases != nil && a.cfg.Erases(&l)
		if !erases {
			a.cfg.Log.Error("the archive lists a change that the recovery lost, and only its revocations are applied: unless another list brings the rest, repeat it, or restore again with --archive",
				"change", l.What, "made", time.UnixMilli(l.AtMs).UTC())
		}
		return !erases
	})
	list.Lasting = append(list.Lasting, revocations.Lasting...)
	if list.Len() == 0 {
		return nil
	}
	return a.tombstones.add(list)
}

// renumber makes an abandoned history's erasure cover the verdicts that this ledger had saved by its time.
func (a *TombstoneCopy) renumber(ctx context.Context, r entry.Removal) (entry.Removal, error) {
	last := entry.Query{Tenant: r.Tenant, ToMs: cmp.Or(r.KeptFromMs, r.AtMs), Limit: 1}
	before, err := a.store.ReadsUntil(ctx).Latest(last)
	for err == nil && len(before.Saved) == 0 && before.More {
		last.After = before.Next
		before, err = a.store.ReadsUntil(ctx).Latest(last)
	}
	own := entry.Removal{ID: r.ID, Tenant: r.Tenant, Subject: r.Subject, KeptFromMs: r.KeptFromMs, AtMs: r.AtMs, By: r.By, MadeIn: a.store.Applied().History}
	if len(before.Saved) > 0 {
		own.UpTo = before.Saved[0].Seq
	}
	return own, err
}

// revocationsIn returns the parts of the changes that only revoke. Each has an id of its own, so that a list can still bring the whole.
func (a *TombstoneCopy) revocationsIn(changes []entry.Lasting) (parts []entry.Lasting) {
	if a.cfg.OnlyRevokes == nil {
		return nil
	}
	taken := map[string]bool{}
	takes := func(w entry.Write) bool {
		lifted := taken[w.Key] && len(w.Value) == 0 // as a hold is
		return lifted || a.cfg.OnlyRevokes(w)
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

// passGivenUpLog is for a leader whose ledger has taken the archive from another log, before it serves or takes from that log's list.
// It makes the catalog's revisions jump, once in each turn of the claim.
func (a *TombstoneCopy) passGivenUpLog(ctx context.Context) error {
	claim, err := pack.ReadClaim(ctx, a.cfg.Archive)
	if err != nil {
		return err
	}
	wanted := entry.GivenUpKV(claim.Turn)
	last, err := a.store.Row(entry.GivenUpKey)
	if err != nil || bytes.Equal(last.Value, wanted.Value) {
		return err
	}
	return a.ledger.Commit(entry.Txn{If: []entry.Cond{{Key: entry.GivenUpKey, Rev: last.Rev}}, Put: []entry.KV{wanted}})
}

package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// holdEvery is how often the leader tells the archive that its ledger still runs. One that has started afresh waits three times as long.
const holdEvery = scrubEvery / 6

// claimLoop finds a refused key, or another ledger's claim, while there is nothing to archive. In the leader it keeps the claim.
func (e *engine) claimLoop() {
	looker, every := chore{engine: e, name: claimChore}, cmp.Or(e.cfg.ScrubEvery, scrubEvery)/6
	for pause := packPause; e.cfg.Archive != nil && sleep.For(e.ctx, pause) == nil; {
		err := e.keepClaim(3 * every)
		if pause = looker.done(err); err == nil {
			pause = every
			e.forgetRefusals()
		}
	}
}

// forgetRefusals drops the other chores' refusals from before the claim was made. Their next tries may have a long backlog,
// and until those ended the replica would go on asking for take-archive.
func (e *engine) forgetRefusals() {
	for name, failure := range e.packing.failures.Range {
		if strings.Contains(fmt.Sprint(failure), store.TakeOver) {
			e.packing.failures.CompareAndDelete(name, failure)
		}
	}
}

func (e *engine) keepClaim(quiet time.Duration) error {
	ctx, cancel := context.WithTimeout(e.ctx, claimTimeout)
	defer cancel()
	if !e.currentStatus().Leader || e.linearize() != nil {
		_, err := e.purger.CheckClaim(ctx)
		return err
	}
	if e.clock.NowMs()-e.store.Applied().TimeMs > holdEvery.Milliseconds()/2 && !e.full() {
		_, _ = e.propose(entry.KindSave, nil) // An idle log must part from its copies too. It is tried again.
	}
	err := e.hold(ctx, quiet)
	if errors.Is(err, store.ErrAhead) && e.linearize() == nil { // It still leads, so no later leader wrote that.
		return store.ErrParted
	}
	return err
}

// hold is the purger's Hold. It keeps in the ledger what the next leader must know: which archive this is, and for how long an
// earlier epoch's holder has stood still.
func (e *engine) hold(ctx context.Context, quiet time.Duration) error {
	record, _, err := e.store.ArchiveRecord()
	if err != nil {
		return err
	}
	epoch := e.store.Applied().Epoch
	if watch := record.Watch; watch.Epoch == epoch && e.clock.Read().Epoch == epoch {
		e.purger.Saw(watch.Holder, e.localTime(watch.SinceMs))
	}
	e.purger.CheckBackup = e.asShipper(e.currentStatus().Term).CheckLog
	e.purger.Ships = e.ships() && e.backupAge() < unknownAge
	e.purger.Late = e.ships() && !e.purger.Ships
	err = e.purger.Hold(ctx, quiet)
	seen, seenAt := e.purger.Seen()
	switch {
	case errors.Is(err, store.ErrWatching) && (record.Watch.Epoch != epoch || record.Watch.Holder != seen):
		watch := store.HolderWatch{Holder: seen, Epoch: epoch, SinceMs: e.ledgerTime(seenAt)}
		_ = e.changeArchiveRecord(func(r *store.ArchiveRecord) { r.Watch = watch }) // It is tried again.
	case err == nil && (!record.Used || record.Address != e.store.ArchiveAddress()):
		return e.recordArchive(ctx)
	}
	return err
}

// recordArchive makes this replica's archive the ledger's.
func (e *engine) recordArchive(ctx context.Context) error {
	holder, err := pack.ReadHolder(ctx, e.cfg.Archive)
	if err != nil {
		return err
	}
	if e.changeArchiveRecord(func(r *store.ArchiveRecord) {
		r.Used = true
		r.Address = e.store.ArchiveAddress()
		r.HeldAt = holder.Index
	}) != nil {
		return store.ErrBehind
	}
	return nil
}

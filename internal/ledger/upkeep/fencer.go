package upkeep

import (
	"cmp"
	"context"
	"errors"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// holdEvery is how often the leader tells the archive that its ledger still runs. One that has started afresh waits three times as long.
const holdEvery = scrubEvery / 6

const claimTimeout = 10 * time.Second

// A fencer keeps two ledgers from writing to one archive. The archive's claim is a fencing token, which the leader takes and keeps
// fresh. What the next leader must know goes in the ledger, so a fencer has no state of its own.
type fencer struct {
	*host
	fence  *store.Fence
	backup *Backup
}

// run finds a refused key, or another ledger's claim, while there is nothing to archive. In the leader it keeps the claim.
func (f *fencer) run() {
	looker, every := f.chores.begin(claimChore), cmp.Or(f.cfg.ScrubEvery, scrubEvery)/6
	for pause := chorePause; sleep.For(f.ctx, pause) == nil; {
		err := f.keepClaim(3 * every)
		if pause = looker.done(err); err == nil {
			pause = every
			f.chores.forgetRefusals()
		}
	}
}

func (f *fencer) keepClaim(quiet time.Duration) error {
	ctx, cancel := context.WithTimeout(f.ctx, claimTimeout)
	defer cancel()
	if !f.ledger.Status().Leader || f.ledger.Linearize() != nil {
		_, err := f.fence.CheckClaim(ctx)
		return err
	}
	if f.clock.NowMs()-f.store.Applied().TimeMs > holdEvery.Milliseconds()/2 && !f.full() {
		_, _ = f.ledger.Propose(entry.KindSave, nil) // An idle log must part from its copies too. It is tried again.
	}
	err := f.hold(ctx, quiet)
	if errors.Is(err, store.ErrAhead) && f.ledger.Linearize() == nil { // It still leads, so no later leader wrote that.
		return store.ErrParted
	}
	return err
}

// hold is the fence's Hold. It keeps in the ledger what the next leader must know: which archive this is, and for how long an
// earlier epoch's holder has stood still.
func (f *fencer) hold(ctx context.Context, quiet time.Duration) error {
	record, _, err := f.store.ArchiveRecord()
	if err != nil {
		return err
	}
	epoch := f.store.Applied().Epoch
	if watch := record.Watch; watch.Epoch == epoch && f.clock.Read().Epoch == epoch {
		f.fence.Saw(watch.Holder, f.localTime(watch.SinceMs))
	}
	f.fence.CheckBackup = f.backup.asShipper(f.ledger.Status().Term).CheckLog
	f.fence.Ships = f.ships() && f.backup.Age() < unknownAge
	f.fence.Late = f.ships() && !f.fence.Ships
	err = f.fence.Hold(ctx, quiet)
	seen, seenAt := f.fence.Seen()
	switch {
	case errors.Is(err, store.ErrWatching) && (record.Watch.Epoch != epoch || record.Watch.Holder != seen):
		watch := store.HolderWatch{Holder: seen, Epoch: epoch, SinceMs: f.ledgerTime(seenAt)}
		_ = f.changeArchiveRecord(func(r *store.ArchiveRecord) { r.Watch = watch }) // It is tried again.
	case err == nil && (!record.Used || record.Address != f.store.ArchiveAddress()):
		return f.recordArchive(ctx)
	}
	return err
}

// recordArchive makes this replica's archive the ledger's.
func (f *fencer) recordArchive(ctx context.Context) error {
	holder, err := pack.ReadHolder(ctx, f.cfg.Archive)
	if err != nil {
		return err
	}
	if f.changeArchiveRecord(func(r *store.ArchiveRecord) {
		r.Used = true
		r.Address = f.store.ArchiveAddress()
		r.HeldAt = holder.Index
	}) != nil {
		return store.ErrBehind
	}
	return nil
}

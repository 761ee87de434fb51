package upkeep

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/ledger/store"
)

var (
	lastListings  = version.Since(version.V4, "purges that wait for late uploads")
	recordedWaits = version.Since(version.V5, "waits for late uploads that outlast a leader")
)

const lastListingPause = time.Second

var errBackupUnswept = fmt.Errorf("%w: the backup has not been listed without removed data since late uploads could land", store.ErrBehind)

// A lastLister finishes purges. An upload that got no answer, or that a deposed leader sent, can land after a purge has seen
// the archive clean. So the leader takes three steps for each purge:
//
//  1. It hears from every replica, in its own term, that it has purged. None sends the removed data after that.
//  2. It waits for as long as the archive may take to carry out a request.
//  3. It lists the backup, the packs and the parts of what has been deleted once more, deletes what has come, and records that in the ledger.
//
// What step 1 has shown stays true whoever leads. So the ledger also records one wait at a time, which a later leader of that epoch
// finishes. It begins the others again, and records the latest of them next. So however often the lead moves, a purge takes at most two waits.
// run's goroutine owns the listings.
type lastLister struct {
	*host
	purger *store.Purger
	peers  Peers
	purges *Purges
	backup *Backup
	listings
}

// listings is what a lastLister forgets when the term changes.
type listings struct {
	term uint64
	// waits are in the order of their revisions.
	waits []lateWait
	// recorded is the last of the ledger's waits that this leader has taken over or made.
	recorded store.LateWait
	// tombstonesAt is when a wait is next begun for the tombstones' sake, if there is no other.
	tombstonesAt time.Time
	// sighted are tombstones that no wait could take yet.
	sighted sighting
	// locked is the last wait whose listing finished for only some tenants, unless a later one has finished for all.
	locked *lockedListing
}

// A sighting is a listing of tombstones. The removals that made them are no later than rev.
type sighting struct {
	tombstones []pack.Tombstone
	rev        uint64
}

// A lockedListing is made again at retry, or once a pass has got further than purged, which shows that some lock has ended.
type lockedListing struct {
	wait   lateWait
	err    error
	retry  time.Time
	purged uint64
}

// A lateWait is step 2 for the removals up to rev.
type lateWait struct {
	rev  uint64
	ends time.Time
	// base is an entry of the log. No object of the backup that begins at or after it has the removed data.
	base uint64
	// tombstones are not needed once it has ended.
	tombstones []pack.Tombstone
}

func (l *lastLister) run() {
	listing := l.chores.begin(lastListingChore)
	for pause := lastListingPause; sleep.For(l.ctx, pause) == nil; {
		pause = max(lastListingPause, listing.done(l.step(l.ctx)))
	}
}

// unlistedFrom is a Member's UnlistedFrom and PartlyListed.
func (l *lastLister) unlistedFrom() (uint64, entry.PartialPurge) {
	record, _, err := l.store.ArchiveRecord()
	hasArchive := l.cfg.Archive != nil || record.Used || err != nil
	if !hasArchive || !lastListings.On(l.store.Applied().Version) {
		return 0, entry.PartialPurge{}
	}
	return record.LastListedRev + 1, record.PartlyListed
}

// overdue counts the removals that are still unlisted after the time of two waits. Until then they are no sign of trouble, and a
// ledger that erases all day always has some.
func (l *lastLister) overdue() (count int) {
	from, partly := l.unlistedFrom()
	if from == 0 {
		return 0
	}
	dueMs := l.clock.NowMs() - 2*pack.LandsWithin(l.cfg.Archive).Milliseconds()
	for _, r := range l.store.Removals().Between(from-1, math.MaxUint64) {
		if r.AtMs < dueMs && !partly.Finished(r.Tenant, r.Rev) {
			count++
		}
	}
	return count
}

func (l *lastLister) step(ctx context.Context) error {
	status := l.ledger.Status()
	if status.Term != l.term {
		l.listings = listings{term: status.Term, tombstonesAt: time.Now().Add(pack.LandsWithin(l.cfg.Archive))}
	}
	if !status.Leader || !lastListings.On(l.store.Applied().Version) {
		return nil
	}
	record, _, err := l.store.ArchiveRecord()
	if err != nil {
		return err
	}
	l.takeOverWait(record)
	if err := l.beginWait(ctx, record.LastListedRev); err != nil {
		return err
	}
	l.recordWait(record)
	switch now := time.Now(); {
	case len(l.waits) > 0 && !now.Before(l.waits[0].ends):
		if err := l.listAgain(ctx, l.waits[0], record.LastListedRev); err != nil {
			return err
		}
		l.waits = l.waits[1:]
	case l.locked != nil && (now.After(l.locked.retry) || l.purger.Purged() > l.locked.purged):
		if err := l.listAgain(ctx, l.locked.wait, record.LastListedRev); err != nil {
			return err
		}
	}
	if l.locked != nil {
		return l.locked.err
	}
	return nil
}

// takeOverWait puts an earlier leader's wait first, once this replica has purged as far.
func (l *lastLister) takeOverWait(record store.ArchiveRecord) {
	earlier := record.LateWait
	purged, partly, _ := l.purges.Progress(true)
	if earlier == l.recorded || earlier.Rev <= record.LastListedRev || !l.isCurrent(earlier.Epoch) || max(purged, partly.Rev) < earlier.Rev {
		return
	}
	// Within an epoch the ledger's time may step forward by so much.
	wait := lateWait{rev: earlier.Rev, ends: l.localTime(earlier.EndsMs).Add(steady.MaxSlip)}
	if !l.setBase(&wait) {
		return
	}
	later := slices.DeleteFunc(l.waits, func(w lateWait) bool { return w.rev < wait.rev })
	l.waits = slices.Insert(later, 0, wait)
	l.recorded = earlier
}

// recordWait leaves the latest wait for the next leader, unless the ledger has one that is under way.
func (l *lastLister) recordWait(record store.ArchiveRecord) {
	applied, listed := l.store.Applied(), max(record.LastListedRev, record.PartlyListed.Rev)
	underWay := record.LateWait.Rev > listed && record.LateWait.Epoch == applied.Epoch
	if underWay || len(l.waits) == 0 || !recordedWaits.On(applied.Version) || !l.isCurrent(applied.Epoch) {
		return
	}
	if last := l.waits[len(l.waits)-1]; last.rev > listed {
		l.recorded = store.LateWait{Rev: last.rev, Epoch: applied.Epoch, EndsMs: l.ledgerTime(last.ends)}
		_ = l.changeArchiveRecord(func(r *store.ArchiveRecord) { r.LateWait = l.recorded }) // It is tried again.
	}
}

func (l *lastLister) isCurrent(epoch uint64) bool {
	return epoch == l.store.Applied().Epoch && epoch == l.clock.Read().Epoch
}

// setBase reports whether the backup, if there is one, has a base without the wait's data.
func (l *lastLister) setBase(wait *lateWait) bool {
	if !l.ships() {
		return true
	}
	writer := l.backup.writer.Load()
	if writer == nil || writer.Purged() < wait.rev {
		return false
	}
	wait.base = writer.PurgedBase()
	return true
}

// beginWait takes step 1, if there is anything new to wait for.
func (l *lastLister) beginWait(ctx context.Context, listedRev uint64) error {
	awaitedRev := listedRev
	if l.locked != nil {
		awaitedRev = max(awaitedRev, l.locked.wait.rev)
	}
	if len(l.waits) > 0 {
		awaitedRev = max(awaitedRev, l.waits[len(l.waits)-1].rev)
	}
	tombstonesDue := len(l.waits) == 0 && time.Now().After(l.tombstonesAt)
	purged, partly, _ := l.purges.Progress(true)
	ownRev := max(purged, partly.Rev)
	if ownRev <= awaitedRev && !tombstonesDue {
		return nil
	}
	rev, heard := l.purgedByAll(ctx, ownRev)
	if !heard || rev <= awaitedRev && !tombstonesDue {
		return nil
	}
	wait := lateWait{rev: rev}
	if !l.setBase(&wait) {
		return nil
	}
	tombstones, err := l.tombstonesUpTo(ctx, rev)
	if err != nil {
		return err
	}
	wait.tombstones = tombstones
	wait.ends = time.Now().Add(pack.LandsWithin(l.cfg.Archive))
	l.tombstonesAt = wait.ends
	if rev > awaitedRev || len(tombstones) > 0 {
		l.waits = append(l.waits, wait)
	}
	return nil
}

// tombstonesUpTo returns those that a wait for a revision may take. The first replica to purge a removal leaves its tombstones, while
// another may still be sending the parts. So they are left for a wait that begins once all have purged it.
func (l *lastLister) tombstonesUpTo(ctx context.Context, rev uint64) (due []pack.Tombstone, _ error) {
	tombstones, err := pack.Tombstones(ctx, l.cfg.Archive)
	if err != nil || len(tombstones) == 0 {
		return nil, err
	}
	if err := l.ledger.Linearize(); err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrBehind, err)
	}
	later := l.store.Removals().Between(rev, math.MaxUint64)
	if len(later) == 0 {
		l.sighted = sighting{}
		return tombstones, nil
	}
	if l.sighted.rev <= rev { // Removals may come so often that some is always unpurged.
		due = l.sighted.tombstones
		l.sighted = sighting{tombstones, later[len(later)-1].Rev}
	}
	return due, nil
}

// purgedByAll lowers a revision to the last that every other replica has purged, but for any pack that is lost or locked.
// It returns false unless all of them follow this term.
func (l *lastLister) purgedByAll(ctx context.Context, rev uint64) (_ uint64, heard bool) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	for _, replica := range l.store.Applied().Membership.Replicas {
		if replica.Name == l.cfg.Identity.Name {
			continue
		}
		link := l.peers.Links()[replica.Name]
		if link == nil {
			return 0, false
		}
		var m entry.Member
		reply, err := link.Call(ctx, nil, rpc.KindStatus, nil)
		if err != nil || json.Unmarshal(reply, &m) != nil || m.Term != entry.Elections(l.term) || m.History != entry.HistoryOf(l.term) {
			return 0, false
		}
		rev = min(rev, max(m.Purged, m.PartlyPurged.Rev))
	}
	return rev, true
}

// listAgain takes step 3, for every tenant that no lock holds up.
func (l *lastLister) listAgain(ctx context.Context, wait lateWait, listedRev uint64) error {
	if wait.rev <= listedRev {
		if err := l.purger.DeleteLateParts(ctx, wait.rev, wait.tombstones); !errors.Is(err, pack.ErrKept) { // A lock is no failure until it holds up a purge.
			return err
		}
		return nil
	}
	if writer := l.backup.writer.Load(); l.ships() && (writer == nil || !writer.SweptSince(wait.ends, wait.base)) {
		return errBackupUnswept
	}
	if err := l.purger.DeleteLateParts(ctx, wait.rev, wait.tombstones); err != nil {
		return err
	}
	began, purged := time.Now(), l.purger.Purged()
	partly, failure := l.purger.PurgeLatePacks(ctx, listedRev, wait.rev)
	if partly.Rev == 0 {
		return failure
	}
	if err := l.changeArchiveRecord(func(r *store.ArchiveRecord) {
		if failure != nil {
			r.PartlyListed = partly
		} else {
			r.LastListedRev, r.PartlyListed = max(r.LastListedRev, wait.rev), entry.PartialPurge{}
		}
	}); err != nil {
		return fmt.Errorf("%w: %w", store.ErrBehind, err)
	}
	l.locked = nil
	if failure != nil {
		l.locked = &lockedListing{wait: wait, err: failure, retry: store.RetryAfterLock(began), purged: purged}
	}
	return nil
}

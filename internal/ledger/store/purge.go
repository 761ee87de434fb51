package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A purgedLedger is what a Purger reads of the ledger's state.
type purgedLedger interface {
	Applied() *Applied
	Head(tenant string) (entry.Head, error)
	ReadsUntil(context.Context) Reads
}

// A Purger takes removed data off the disk and out of the archive, and moves packs from one to the other.
// It acts only on the removals that the snapshot holds, so that no snapshot lacks the reason why a verdict is gone.
//
// Purge, Recheck and RecheckDoubts belong to one goroutine, and Archive and Release each to another. Each works in jobs of one pack,
// so none waits for another unless both want the same pack.
type Purger struct {
	Fence *Fence

	// These are the parts of the store that may hold removed data.
	opts      *Options
	snapshots *Snapshots
	packs     pack.Folder
	log       *disklog.Log
	index     *index
	search    *SearchIndex

	ledger purgedLedger
	// applied has every removal that the store has applied.
	applied *pack.Removals
	// changing is held by all who change the snapshot or the folder of packs.
	changing sync.Locker

	// mu guards followed and doubts.
	mu       sync.Mutex
	removals *pack.Removals // up to followed
	followed uint64
	doubts   map[[32]byte]*doubt

	// busy has a channel for each pack that has a job, which is closed when that ends.
	busy              sync.Map
	rewriting         *semaphore.Weighted
	looks, claimLooks looks
	// clean has the revision that each pack's file is known to be purged to.
	clean sync.Map
	// rewritten has a *rewrite for each pack whose slices the archive may not have synced, by the pack's sum.
	// recalled is set once it has those of earlier runs too.
	rewritten sync.Map
	recalled  atomic.Bool
	members   atomic.Pointer[expiredMembers]

	// Only Purge's goroutine uses the plain fields below.
	blanked uint64
	// interrupted is a pass that the archive's failure has stopped.
	interrupted *pass
	// passed has the passage of each object and segment that a pass up to passedRev has visited, so that one which is tried again goes on.
	passed    sync.Map
	passedRev uint64
	// done is the snapshot that a whole pass last succeeded for, and doneRev its last removal.
	done    atomic.Pointer[Snapshot]
	doneRev atomic.Uint64
	partial atomic.Pointer[entry.PartialPurge]
	// again asks for every removal to be purged once more. distrusting is set from then until a pass has done that.
	again       atomic.Bool
	distrusting bool
}

// NewPurger returns the store's one purger.
func (s *Store) NewPurger(changing sync.Locker, standing Standing) *Purger {
	return &Purger{
		Fence: &Fence{opts: &s.opts, ledger: s, origin: &s.Origin, standing: standing},
		opts:  &s.opts, snapshots: &s.Snapshots, packs: s.packs, log: s.log, index: s.index, search: &s.Search, ledger: s, applied: &s.removals,
		changing: changing, removals: new(pack.Removals), doubts: map[[32]byte]*doubt{},
		rewriting: semaphore.NewWeighted(rewriteBytes), looks: newLooks(), claimLooks: newLooks(),
	}
}

// Purged returns the revision of the last removal whose data has gone.
func (p *Purger) Purged() uint64 { return p.doneRev.Load() }

// Replaced notes that a pack's file has come from elsewhere.
func (p *Purger) Replaced(info *pack.Info) {
	p.clean.Delete(info.Sum)
	p.snapshots.kept.Delete(info.Sum)
	p.done.Store(nil)
}

// follow returns the store's snapshot, and the revision of its last removal.
func (p *Purger) follow() (*Snapshot, uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	snap := p.snapshots.latest()
	if added := p.applied.Between(p.followed, snap.Rev); len(added) > 0 {
		p.removals.Add(added...)
		p.followed = added[len(added)-1].Rev
	}
	return snap, p.followed
}

func (p *Purger) between(after, upTo uint64) pack.Purge {
	return pack.Purge{Removals: p.removals, Due: p.removals.Between(after, upTo)}
}

// whole is for the packs of a lost history. It has each expiry as it was before a recovery cut it down.
func (p *Purger) whole(upTo uint64) pack.Purge {
	due := slices.Clone(p.removals.Between(0, upTo))
	for i := range due {
		if due[i].WholeUpTo < due[i].Rev { // Otherwise a wrong clock has let this history use the same numbers.
			due[i] = due[i].Whole()
		}
	}
	return pack.Purge{Removals: pack.NewRemovals(due), Due: due}
}

// wholeRest returns the removals that whole leaves cut down, as they were made.
func (p *Purger) wholeRest(upTo uint64) pack.Purge {
	var due []entry.Removal
	for _, r := range p.removals.Between(0, upTo) {
		if r.WholeUpTo >= r.Rev {
			due = append(due, r.Whole())
		}
	}
	return pack.Purge{Removals: pack.NewRemovals(due), Due: due}
}

// pastHead reports whether a span has numbers that this replica has not reached. They are a lost history's, or a peer is ahead.
func (p *Purger) pastHead(span pack.Span) bool {
	head, err := p.ledger.Head(span.Tenant)
	return err != nil || span.Last > head.Seq
}

func (p *Purger) locked(change func() error) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	return change()
}

// Purge makes one pass over all that may hold removed data. It may be cut short at any point.
func (p *Purger) Purge(ctx context.Context) error {
	if err := p.startAgainIfAsked(); err != nil {
		return err
	}
	adopted := p.snapshots.adopted.Load()
	snap, rev := p.follow()
	// What Tidy deletes may hold removed data too.
	if rev == 0 || p.snapshots.tidied.Load() < snap.Index || p.done.Swap(snap) == snap {
		return nil
	}
	next := &pass{Purger: p, snap: snap, rev: rev, adopted: adopted, discarded: map[[32]byte]bool{}}
	for start, end := range pack.Groups(snap.Packs) {
		if p.expired(snap.Packs[start]) {
			for _, info := range snap.Packs[start:end] {
				next.discarded[info.Sum] = true
			}
		}
	}
	if _, latest := p.follow(); latest != rev { // Some of those may have expired only by a later removal.
		return nil
	}
	onDisk := next.purgeFolder(ctx)
	var err error
	if p.interrupted != nil {
		err = p.interrupted.finish(ctx, onDisk)
	}
	if p.interrupted == nil {
		err = next.finish(ctx, onDisk)
	}
	if err != nil {
		p.done.Store(nil)
	}
	return err
}

// purgeFolder purges the data folder.
func (p *pass) purgeFolder(ctx context.Context) error {
	ofLog := p.purgeLogAndIndex(ctx)
	losses, ofPacks := p.purgeDisk(ctx)
	failures := errors.Join(ofLog, ofPacks, p.purgeAside(ctx))
	p.folderVisited = failures == nil
	return errors.Join(failures, losses)
}

// finish purges the archive, and records the pass unless the purge of the disk has failed.
func (p *pass) finish(ctx context.Context, onDisk error) error {
	if p.passedRev != p.rev {
		p.passed.Clear()
		p.passedRev = p.rev
	}
	p.interrupted = nil
	err := p.purgeArchive(ctx)
	if holdsUpOnlyItself(err) {
		if failure := p.purgeCopies(ctx); failure != nil {
			p.archiveVisited = false
			err = failure
		}
	}
	if !holdsUpOnlyItself(err) {
		p.interrupted = p
	}
	err = cmp.Or(onDisk, err)
	if err != nil && p.folderVisited && p.archiveVisited {
		p.notePartial()
	}
	if err == nil && (p.snap.Purged < p.rev || len(p.discarded) > 0) {
		err = p.locked(p.record)
	}
	if err == nil {
		err = p.locked(p.notePurged)
	}
	if err == nil {
		p.doneRev.Store(p.rev)
		p.distrusting = false
	}
	return err
}

// expired reports whether a pack is to be deleted. A member's group may have grown since the caller got its spans.
func (p *Purger) expired(info pack.Info) bool {
	return p.removals.Expired(info.Spans...) && (info.Member == nil || !slices.ContainsFunc(p.snapshots.latest().Packs, func(now pack.Info) bool {
		return now.Sum == info.Sum && !p.removals.Expired(now.Spans...)
	}))
}

func (p *pass) purgeLogAndIndex(ctx context.Context) error {
	if p.blanked == p.rev {
		return nil
	}
	err := p.locked(func() error { return p.log.Blank(p.snapshots.latest().Start) })
	if err = errors.Join(err, p.index.purge(ctx, p.blanked)); err == nil {
		p.blanked = p.rev
	}
	return err
}

func (p *pass) purgeDisk(ctx context.Context) (losses, failures error) {
	names, err := p.packs.Names()
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for i := range p.snap.Packs {
		info := &p.snap.Packs[i]
		var onDisk bool
		if len(names) > 0 {
			_, onDisk = slices.BinarySearch(names, info.Name())
		}
		if !p.discarded[info.Sum] && (onDisk || i >= p.snap.Archived) && p.cleanTo(info) < p.rev {
			err := p.onPack(ctx, info, func(ctx context.Context, j job) error { return j.purgeFile(ctx, info) })
			if pack.Lost(err) {
				p.unpurged.Store(info.Sum, true)
				losses = errors.Join(losses, err)
			} else {
				failures = errors.Join(failures, err)
			}
		}
	}
	return losses, failures
}

// cleanTo returns the revision that a pack's file is known to be purged to.
func (p *Purger) cleanTo(info *pack.Info) uint64 {
	known, _ := p.clean.Load(info.Sum)
	rev, _ := known.(uint64)
	return rev
}

// Recheck purges a pack that should be purged already. An operator may have put an older copy in the archive.
func (p *Purger) Recheck(ctx context.Context, info *pack.Info) error {
	return p.onPack(ctx, info, func(ctx context.Context, j job) error {
		if p.expired(*info) {
			return nil
		}
		p.clean.Delete(info.Sum)
		snap := p.snapshots.latest()
		archived := slices.ContainsFunc(snap.Packs[:snap.Archived], func(other pack.Info) bool { return other.Sum == info.Sum })
		if !archived || j.packs.Archive == nil {
			if err := j.purgeFile(ctx, info); err != nil || j.packs.Archive == nil {
				return err
			}
		}
		if archived && j.packs.Archive != nil {
			if err := j.lookForReturnedData(ctx, info, snap.Purged); err != nil {
				return err
			}
		}
		return j.purgeObject(ctx, info, archived, 0)
	})
}

// record notes the pass in the snapshot, and forgets the packs that it has discarded. A pack that has been archived
// since it began was purged at least as far.
func (p *pass) record() error {
	snap, err := p.snapshots.whole()
	if err != nil {
		return err
	}
	if p.snapshots.adopted.Load() != p.adopted {
		return errors.New("a peer's snapshot has been taken meanwhile")
	}
	gone := func(info pack.Info) bool { return p.discarded[info.Sum] }
	snap.Archived = len(slices.DeleteFunc(slices.Clone(snap.Packs[:snap.Archived]), gone))
	snap.Packs = slices.DeleteFunc(snap.Packs, gone)
	snap.Purged = p.rev
	if err := p.snapshots.replace(snap); err != nil {
		return err
	}
	for sum := range p.discarded {
		p.clean.Delete(sum)
		err = errors.Join(err, p.opts.FS.RemoveAll(p.packs.Path(&pack.Info{Sum: sum})))
	}
	return errors.Join(err, p.packs.Sync())
}

// Archive puts a pack in the archive, and returns it. It returns nil if there is none.
func (p *Purger) Archive(ctx context.Context) (*pack.Info, error) {
	info, err := p.snapshots.Unarchived()
	if info == nil {
		return nil, err
	}
	return info, p.onPack(ctx, info, func(ctx context.Context, j job) error {
		err := j.archive(ctx, info)
		if errors.Is(err, ErrRestarted) {
			err = j.archiveIfNew(ctx, info)
		}
		failure, ofPack := errors.AsType[*pack.Error](err)
		badFile := ofPack && !failure.Archived && pack.Lost(err)
		if !badFile && !errors.Is(err, errIndexing) && !errors.Is(err, pack.ErrKept) && !errors.Is(err, ErrRestarted) {
			return err
		}
		// The file is damaged, or the search index or a restart holds up the purge of a peer's copy. That copy will do, and a pass purges it.
		switch unusable := j.packs.CheckSuccessor(ctx, info); {
		case unusable == nil:
			if badFile {
				defer p.FileDamaged(info)
			}
			return j.noteArchived(info)
		case badFile:
			return err
		default:
			return unusable
		}
	})
}

// PurgeCopy purges a folder that is laid out like a data folder, and that no store has open.
func (snap *Snapshot) PurgeCopy(ctx context.Context, log *disklog.Log, packs pack.Folder, since uint64) error {
	list, err := snap.Removals()
	if err = cmp.Or(err, snap.keepRows(packs.FS, packs.FS.PathDir(packs.Dir))); err != nil || len(list) == 0 {
		return err
	}
	all := pack.NewRemovals(list)
	purge := pack.Purge{Removals: all, Due: all.Between(since, snap.Rev)}
	for i := range snap.Packs {
		if info := &snap.Packs[i]; len(purge.Due) > 0 && packs.Has(info) {
			write, err := packs.Purged(ctx, info, purge)
			if write != nil {
				_, err = packs.Save(ctx, write)
			}
			if err != nil {
				return err
			}
		}
	}
	if len(purge.Due) > 0 {
		err = errors.Join(log.BlankAnew(snap.Start), log.DropAside())
	}
	return errors.Join(err, packs.Keep(snap.Packs))
}

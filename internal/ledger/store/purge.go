package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
)

// WholePackTimeout bounds the reading or writing of all of one pack.
const WholePackTimeout = 15 * time.Minute

// A Purger takes removed data off the disk and out of the archive, and moves packs from one to the other.
// It acts only on the removals that the snapshot holds, so that no snapshot lacks the reason why a verdict is gone.
// Purge, Recheck, RecheckDoubts and Archive belong to one goroutine.
type Purger struct {
	store *Store
	// changing is held by all who change the snapshot or the folder of packs.
	changing sync.Locker
	standing Standing
	// packs is the store's folder, whose archive it changes only under the claim.
	packs    pack.Folder
	removals *pack.Removals // up to rev
	rev      uint64
	blanked  uint64
	// clean has the revision that each pack is known to be purged to. One that is archived is purged to Snapshot.Purged too.
	clean sync.Map
	// passed has the objects that have been purged up to rev, or are locked, so that a pass that is tried again goes on.
	passed map[[32]byte]passage
	doubts map[[32]byte]*doubt
	// done is the snapshot that a whole pass last succeeded for, and doneRev its last removal.
	done    atomic.Pointer[Snapshot]
	doneRev atomic.Uint64
	// seen is the archive's holder as Hold last read it, and seenAt when it first did.
	seen   pack.Holder
	seenAt time.Time
}

// A passage is how the purge of an object ended, and when to try again if it failed.
type passage struct {
	err   error
	retry time.Time
}

// lockedRest is how many times as long as it took a try is put off after it has met a locked version, which may be so for years.
const lockedRest = 1000

// NewPurger returns the store's one purger.
func (s *Store) NewPurger(changing sync.Locker, standing Standing) *Purger {
	p := &Purger{store: s, changing: changing, standing: standing, packs: s.packs, removals: new(pack.Removals), doubts: map[[32]byte]*doubt{}}
	if s.opts.Archive != nil {
		p.packs.Archive = claimed{s.opts.Archive, p}
	}
	return p
}

// Pending counts the removals whose data may still be stored.
func (p *Purger) Pending() int {
	return len(p.store.removals.Between(p.doneRev.Load(), math.MaxUint64))
}

// Purged returns the revision of the last removal whose data has gone.
func (p *Purger) Purged() uint64 { return p.doneRev.Load() }

// Replaced notes that a pack's file has come from elsewhere.
func (p *Purger) Replaced(info *pack.Info) {
	p.clean.Delete(info.Sum)
	p.done.Store(nil)
}

func (p *Purger) follow() *Snapshot {
	snap := p.store.Snapshot()
	if added := p.store.removals.Between(p.rev, snap.Rev); len(added) > 0 {
		p.removals.Add(added...)
		p.rev, p.passed = added[len(added)-1].Rev, map[[32]byte]passage{}
	}
	return snap
}

func (p *Purger) since(rev uint64) pack.Purge {
	return pack.Purge{Removals: p.removals, Due: p.removals.Between(rev, p.rev)}
}

// whole is for the packs of a lost history. It has each expiry as it was before a recovery cut it down.
func (p *Purger) whole() pack.Purge {
	due := slices.Clone(p.since(0).Due)
	for i := range due {
		if due[i].WholeUpTo < due[i].Rev { // Otherwise a wrong clock has let this history use the same numbers.
			due[i] = due[i].Whole()
		}
	}
	return pack.Purge{Removals: pack.NewRemovals(due), Due: due}
}

func (p *Purger) locked(change func() error) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	return change()
}

// Purge makes one pass over all that may hold removed data. It may be cut short at any point.
func (p *Purger) Purge(ctx context.Context) error {
	snap := p.follow()
	// What Tidy deletes may hold removed data too.
	if p.rev == 0 || p.store.tidied.Load() < snap.Index || p.done.Swap(snap) == snap {
		return nil
	}
	err := cmp.Or(errors.Join(p.purgeLogAndIndex(ctx), p.purgeDisk(ctx, snap)), p.purgeArchive(ctx, snap), p.purgeAside(ctx, snap))
	if err == nil && (snap.Purged < p.rev || slices.ContainsFunc(snap.Packs, p.expired)) {
		err = p.locked(func() error { return p.record(snap) })
	}
	if err == nil {
		err = p.locked(func() error { return p.notePurged(snap) })
	}
	if err != nil {
		p.done.Store(nil)
		return err
	}
	p.doneRev.Store(p.rev)
	return nil
}

func (p *Purger) expired(info pack.Info) bool { return p.removals.Expired(info.Spans...) }

func (p *Purger) purgeLogAndIndex(ctx context.Context) error {
	if p.blanked == p.rev {
		return nil
	}
	err := p.locked(func() error { return p.store.log.Blank(p.store.Snapshot().Start) })
	if err = errors.Join(err, p.store.purgeIndex(ctx, p.blanked)); err == nil {
		p.blanked = p.rev
	}
	return err
}

func (p *Purger) purgeDisk(ctx context.Context, snap *Snapshot) (failures error) {
	names, err := p.packs.Names()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for i := range snap.Packs {
		info := &snap.Packs[i]
		var onDisk bool
		if len(names) > 0 {
			_, onDisk = slices.BinarySearch(names, info.Name())
		}
		if !p.expired(*info) && (onDisk || i >= snap.Archived) {
			failures = errors.Join(failures, p.purgePack(ctx, info, 0))
		}
	}
	return failures
}

// purgeArchive starts anywhere, so that replicas share the work. A pack that is not known to be archived may be there too,
// and so may some that the snapshot does not name: a lost history's, or those of a replica that had another window.
func (p *Purger) purgeArchive(ctx context.Context, snap *Snapshot) (failure error) {
	switch {
	case p.packs.Archive == nil && snap.Archived > 0:
		return errNoArchive
	case p.packs.Archive == nil || snap.Purged >= p.rev && !slices.ContainsFunc(snap.Packs, p.expired):
		return nil
	}
	if err := p.claim(ctx); err != nil {
		return err
	}
	listed, err := pack.ListVersions(ctx, p.packs.Archive)
	if err != nil {
		return err
	}
	all, whole := slices.Concat(snap.Packs, pack.Unnamed(listed, snap.Packs)), sync.OnceValue(p.whole)
	purge := func(i int) error {
		if i < len(snap.Packs) {
			return p.purgeObject(ctx, &all[i], i < snap.Archived, snap.Purged)
		}
		ctx, cancel := context.WithTimeout(ctx, WholePackTimeout)
		defer cancel()
		return p.packs.PurgeStray(ctx, all[i], whole())
	}
	for n, start := 0, rand.IntN(len(all)+1); n < len(all); n++ {
		i := (start + n) % len(all)
		info := &all[i]
		last, tried := p.passed[info.Sum]
		if began := time.Now(); !tried || last.err != nil && began.After(last.retry) {
			if last = (passage{err: purge(i)}); errors.Is(last.err, pack.ErrKept) {
				last.retry = began.Add(min(lockedRest*time.Since(began), time.Hour))
			}
		}
		if p.passed[info.Sum], failure = last, cmp.Or(failure, last.err); last.err != nil && !pack.Lost(last.err) && !errors.Is(last.err, pack.ErrKept) {
			break
		}
	}
	return failure
}

// purgeObject takes the removals after a revision out of every version of a pack's object.
func (p *Purger) purgeObject(ctx context.Context, info *pack.Info, archived bool, since uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, WholePackTimeout)
	defer cancel()
	switch {
	case p.expired(*info):
		return p.packs.Discard(ctx, info)
	case !p.since(since).Concerns(info):
		return nil
	case !archived:
		// A put that is still on its way needs the object to be absent, so making it shuts that put out.
		if there, err := p.packs.Archived(ctx, info); err != nil || !there && p.doubts[info.Sum] == nil {
			return err
		}
		err = p.upload(ctx, info)
	default:
		if !p.packs.Has(info) {
			err = p.purgePack(ctx, info, since)
		}
		if err == nil && p.packs.Has(info) {
			err = p.archive(ctx, info)
		}
	}
	if err != nil {
		return err
	}
	return p.packs.PurgeEarlier(ctx, info, p.since(since))
}

// purgePack leaves a purged file in the folder, if the pack holds data of a removal after the given revision.
func (p *Purger) purgePack(ctx context.Context, info *pack.Info, since uint64) error {
	known, _ := p.clean.Load(info.Sum)
	if rev, _ := known.(uint64); rev > since {
		since = rev
	}
	ctx, cancel := context.WithTimeout(ctx, WholePackTimeout)
	defer cancel()
	write, err := p.packs.Purged(ctx, info, p.since(since))
	if write != nil {
		err = p.locked(func() error {
			_, err := p.packs.Save(ctx, write)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("purge %s: %w", info.Name(), err)
	}
	p.clean.Store(info.Sum, p.rev)
	return nil
}

// Recheck purges a pack that should be purged already. An operator may have put an older copy in the archive.
func (p *Purger) Recheck(ctx context.Context, info *pack.Info) error {
	snap := p.follow()
	if p.expired(*info) {
		return nil
	}
	p.clean.Delete(info.Sum)
	if err := p.purgePack(ctx, info, 0); err != nil || p.packs.Archive == nil {
		return err
	}
	return p.purgeObject(ctx, info, slices.ContainsFunc(snap.Packs[:snap.Archived], func(other pack.Info) bool { return other.Sum == info.Sum }), 0)
}

// record notes a pass over the packs of a snapshot, and forgets those that have expired.
func (p *Purger) record(passed *Snapshot) error {
	snap, err := p.store.wholeSnapshot()
	if err != nil {
		return err
	}
	if snap.Archived != passed.Archived {
		return errors.New("a peer's snapshot has been taken meanwhile")
	}
	discarded := map[[32]byte]bool{}
	for _, info := range passed.Packs {
		if p.expired(info) {
			discarded[info.Sum] = true
			p.clean.Delete(info.Sum)
		}
	}
	gone := func(info pack.Info) bool { return discarded[info.Sum] }
	kept := slices.DeleteFunc(slices.Clone(snap.Packs[:snap.Archived]), gone)
	for i := range kept {
		p.clean.Delete(kept[i].Sum)
	}
	snap.Packs, snap.Archived, snap.Purged = slices.DeleteFunc(snap.Packs, gone), len(kept), p.rev
	if err := p.store.replaceSnapshot(snap); err != nil {
		return err
	}
	for sum := range discarded {
		err = errors.Join(err, p.store.opts.FS.RemoveAll(p.packs.Path(&pack.Info{Sum: sum})))
	}
	return errors.Join(err, p.packs.Sync())
}

// Archive moves the oldest pack on disk to the archive, and returns it. It returns nil if there is none.
func (p *Purger) Archive(ctx context.Context) (*pack.Info, error) {
	info, err := p.store.Unarchived()
	if p.follow(); info == nil {
		return nil, err
	}
	return info, p.archive(ctx, info)
}

var errNoArchive = errors.New("some packs are in an archive: give this replica the same --archive as the others")

func (p *Purger) archive(ctx context.Context, info *pack.Info) error {
	if err := p.upload(ctx, info); err != nil {
		return err
	}
	return p.locked(func() error { return p.store.archived(info) })
}

// upload needs the claim even if the object is there, since its file is then given up for it.
func (p *Purger) upload(ctx context.Context, info *pack.Info) error {
	if p.packs.Archive == nil {
		return errNoArchive
	}
	ctx, cancel := context.WithTimeout(ctx, WholePackTimeout)
	defer cancel()
	if err := p.claim(ctx); err != nil {
		return err
	}
	p.clean.Delete(info.Sum) // An operator may have put back an older file.
	if err := p.purgePack(ctx, info, 0); err != nil {
		return err
	}
	return p.packs.Upload(ctx, info, p.since(0), func() { p.doubt(info) })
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

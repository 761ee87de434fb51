package store

// This file forms the groups of packs that package pack describes, and finds the member that has a verdict.

import (
	"context"
	"slices"
	"sync"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/pack"
)

var groupedPacks = version.Since(version.V2, "snapshots that do not grow as tenants times packs")

// groupsPacks reports whether the pack that ends the snapshot is to be a member of a group.
func (snap *Snapshot) groupsPacks() bool {
	return groupedPacks.On(snap.Version) && len(snap.heads) > pack.MostUngrouped
}

func (snap *Snapshot) lastNumbers() map[string]uint64 {
	numbers := make(map[string]uint64, len(snap.heads))
	for tenant, h := range snap.heads {
		numbers[tenant] = h.seq
	}
	return numbers
}

// groupFor returns the group that a new pack joins, if any, given how many verdicts came before the pack.
//
// A group that has expired must never grow, since some replica may have deleted its objects. Nor must one of an earlier history,
// which may have expired in a part of the log that is lost. Nor must the one before those, on a replica that has forgotten them.
func (s *Store) groupFor(snap *Snapshot, info *pack.Info, before uint64) []pack.Info {
	if len(snap.Packs) == 0 || info.BeginsGroup(len(snap.heads)) {
		return nil
	}
	start, end := pack.GroupAt(snap.Packs, len(snap.Packs)-1)
	switch last := &snap.Packs[end-1]; {
	case last.Member == nil, last.Member.History != snap.History, last.Member.Verdicts != before:
		return nil
	// The store may have applied later removals than a peer had at this cut. The first test only saves work.
	case s.removals.Expired(last.Spans...) && pack.NewRemovals(s.removals.Between(0, snap.Rev)).Expired(last.Spans...):
		return nil
	}
	return snap.Packs[start:end]
}

// mostExtents keeps those that a store remembers under 16 MB.
const mostExtents = 100_000

// extents remembers what members have said. A pack's name fixes that, so none is ever out of date.
type extents struct {
	mu    sync.Mutex
	known map[extentKey]pack.Extent
}

type extentKey struct {
	sum    [32]byte
	tenant string
}

func (e *extents) get(key extentKey) (pack.Extent, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	extent, known := e.known[key]
	return extent, known
}

func (e *extents) put(key extentKey, extent pack.Extent) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.known == nil || len(e.known) >= mostExtents {
		e.known = map[extentKey]pack.Extent{}
	}
	e.known[key] = extent
}

// extent returns a tenant's numbers in a pack, given its span there or in the pack's group.
func (rs Reads) extent(info *pack.Info, span pack.Span) (pack.Extent, error) {
	if info.Member == nil {
		return pack.Extent{First: span.First, Last: span.Last}, nil
	}
	key := extentKey{info.Sum, span.Tenant}
	extent, known := rs.store.extents.get(key)
	if known {
		return extent, nil
	}
	err := rs.usePack(info, func(r *pack.Reader) (err error) {
		extent, err = r.Extent(span.Tenant)
		return err
	})
	if err == nil {
		rs.store.extents.put(key, extent)
	}
	return extent, err
}

// A bisection narrows down the members that may have a number. They are those from start to before end, and all the
// tenant's numbers in them are from first to last.
type bisection struct {
	seq, first, last uint64
	start, end       int
}

// learn takes a member's extent, and reports whether that has the number.
func (b *bisection) learn(at int, extent pack.Extent) bool {
	switch {
	case extent.Last < b.seq:
		b.start, b.first = at+1, extent.Last+1
	case extent.First > b.seq:
		b.end, b.last = at, extent.First-1
	default:
		return true
	}
	return false
}

// guess returns the member to open next, unless all that are left are lost. Two guesses in three take the tenant's rate
// to be steady, which it mostly is. The third halves the range, which bounds the worst case.
func (b *bisection) guess(try int, lost []int) (int, bool) {
	share := 0.5
	if try%3 != 2 {
		share = (float64(b.seq-b.first) + 0.5) / (float64(b.last-b.first) + 1)
	}
	count := b.end - b.start
	for further := range count {
		if at := b.start + (int(share*float64(count))+further)%count; !slices.Contains(lost, at) {
			return at, true
		}
	}
	return 0, false
}

// mostLost is how many lost members a search goes round.
const mostLost = 8

// locate returns the place in a group of the first member that has one of a span's numbers from seq on.
func (rs Reads) locate(group []pack.Info, span pack.Span, seq uint64) (int, error) {
	if len(group) == 1 {
		return 0, nil
	}
	b := bisection{seq: seq, first: span.First, last: span.Last, end: len(group)}
	for at := range group {
		if at >= b.end {
			break
		}
		if extent, known := rs.store.extents.get(extentKey{group[at].Sum, span.Tenant}); known && b.learn(at, extent) {
			return at, nil
		}
	}
	var lost []int
	var loss error
	for try := 0; b.start < b.end; try++ {
		at, left := b.guess(try, lost)
		if !left || len(lost) > mostLost {
			return 0, loss
		}
		switch extent, err := rs.extent(&group[at], span); {
		case pack.Lost(err):
			lost = append(lost, at)
			loss = err
		case err != nil:
			return 0, err
		case b.learn(at, extent):
			return at, nil
		}
	}
	return b.start, nil // The numbers jump over it.
}

// narrow finds the members that the expiries concern only by their group's spans. Opening each is far cheaper than indexing it again.
func (k *knownPacks) narrow(ctx context.Context, p *Purger) {
	revs := [2]uint64{k.snap.Purged, k.rev}
	if k.members = p.members.Load(); k.members == nil || k.members.revs != revs {
		k.members = &expiredMembers{revs: revs}
		p.members.Store(k.members)
	}
	for start, end := range pack.Groups(k.snap.Packs) {
		group := k.snap.Packs[start:end]
		if len(group) == 1 || !(pack.Purge{Due: k.expiries}).Concerns(&group[0]) || p.expired(group[0]) {
			continue
		}
		// A member that cannot be opened counts as concerned, so whoever visits it meets the error.
		_ = parallel.Try(packsAtOnce, group, func(_ int, info *pack.Info) error {
			if _, known := k.members.lastRev.Load(info.Sum); known {
				return nil
			}
			err := p.ledger.ReadsUntil(ctx).usePack(info, func(r *pack.Reader) error {
				k.members.lastRev.Store(info.Sum, pack.Purge{Due: k.expiries}.LastRevIn(r))
				return nil
			})
			if pack.Lost(err) {
				return nil
			}
			return err
		})
	}
}

// expiredMembers has, by a member's sum, the last revision among the expiries of its own verdicts, or 0. It counts only those between two revisions.
type expiredMembers struct {
	revs    [2]uint64
	lastRev sync.Map
}

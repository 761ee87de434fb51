package store

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A removal takes effect on reads as soon as it is applied. Its data leaves the log by a cut that
// follows it, and then leaves the packs: see Purge.
const (
	// removalLagMs lets any repeat of a removed verdict's proposal come before the cut.
	removalLagMs = 2000
	// Each such cut makes a pack. So after a burst of them they are removalGapMs apart.
	removalGapMs   = 5 * 60_000
	removalBurstMs = 4 * removalGapMs
	// followerLagMs is how long such a cut waits, so that followers have the entries before it.
	followerLagMs = 3000
)

// Removals returns every one that has been applied.
func (s *Store) Removals() *pack.Removals { return &s.removals }

// loadRemovals reads them from the index.
func (s *Store) loadRemovals() error {
	var all []entry.Removal
	err := s.eachOfKind(entry.RemovalKind, func(e entry.Entry) error {
		found, err := entry.Removals(e)
		all = append(all, found...)
		return err
	})
	s.removals.Add(all...)
	return err
}

// Removals returns those in its catalog.
func (snap *Snapshot) Removals() (all []entry.Removal, err error) {
	unread := snap.eachEntry(func(e entry.Entry) {
		found, failure := entry.Removals(e)
		all, err = append(all, found...), cmp.Or(err, failure)
	})
	return all, cmp.Or(unread, err)
}

// loadStaleness reads from the catalog what makes a proposal stale.
func (s *Store) loadStaleness(applied *Applied) error {
	written, err := s.versions(entry.Txn{If: []entry.Cond{{Key: entry.LastRevocationKey}, {Key: entry.JudgedFromKey}}})
	if err != nil {
		return err
	}
	applied.revokedRev = written[entry.LastRevocationKey].rev
	_, err = get(s.index, revisionKey(written[entry.JudgedFromKey].rev, entry.JudgedFromKey), func(value []byte) error {
		applied.judgedFrom = entry.JudgedFrom(value)
		return nil
	})
	return err
}

// stale reports whether a proposal was judged before a revocation, the end of a lease, or its subject's erasure.
func (s *Store) stale(p *entry.Logged, next *Applied) bool {
	return p.CatalogRev < next.revokedRev || p.CatalogRev < next.judgedFrom || s.erasedSinceJudged(p, next)
}

// erasedSinceJudged reports whether a proposal may hold a place of its subject's that its coordinator did not know to be erased.
func (s *Store) erasedSinceJudged(p *entry.Logged, next *Applied) bool {
	if p.CatalogRev >= next.Rev || !entry.VoidingErasures.On(next.Version) {
		return false
	}
	since := s.removals.Between(p.CatalogRev, next.Rev)
	if len(since) == 0 {
		return false
	}
	subject := entry.SubjectHash(string(p.Tenant), string(p.Subject))
	return slices.ContainsFunc(since, func(r entry.Removal) bool { return r.VoidsSaves && r.Subject == subject })
}

// cutDue reports whether a removal after the snapshot, and up to a revision, has called for a cut by some time before timeMs.
// An epoch can set the time back, so a time that is far ahead counts as passed.
func (s *Store) cutDue(snap *Snapshot, rev uint64, timeMs, sinceMs int64) bool {
	waiting := s.removals.Between(snap.Rev, rev)
	if len(waiting) == 0 || max(timeMs-waiting[0].AtMs, waiting[0].AtMs-timeMs) < removalLagMs+sinceMs {
		return false
	}
	aheadMs := snap.removalCutMs - timeMs
	return aheadMs+sinceMs <= removalBurstMs-removalGapMs || aheadMs > removalBurstMs
}

// noteRemovalCut counts one at that time against the burst.
func (snap *Snapshot) noteRemovalCut(timeMs int64) {
	snap.removalCutMs = min(max(snap.removalCutMs, timeMs)+removalGapMs, timeMs+removalBurstMs)
}

// AwaitsTime reports whether a cut that is due by now needs later entries, which an idle ledger lacks.
func (s *Store) AwaitsTime(nowMs int64) bool { return s.cutDue(s.Snapshot(), math.MaxUint64, nowMs, 0) }

// shown returns a verdict as reads give it, or false if it has expired.
func (s *Store) shown(v pack.Verdict) (entry.Saved, bool) {
	if v.Seq <= s.removals.Expiry(v.Tenant).UpTo {
		return entry.Saved{}, false
	}
	s.removals.Redact(&v)
	return v.Saved, true
}

package catalog

import (
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// An ask may bring the token of an erased verdict as its previous one, whose place would then be saved again. Coordinators
// hold no erasures and read nothing at an ask, so each erasure also leaves a small entry for a while.
// They have no quota, since every replica keeps more of each erasure in memory, and for ever.

var recentErasures = NewKind[entry.RecentErasure](entry.RecentErasureKind).Unlisted()

// ErasureExpiry deletes those entries.
var ErasureExpiry = Expiry[entry.RecentErasure]{Kind: recentErasures, At: func(e *entry.RecentErasure) time.Time { return e.Until }}

// NoteErasure makes RecentlyErased know of an erasure.
func NoteErasure(tx *Tx, r *entry.Removal) {
	id, recent := r.Recent()
	recentErasures.Put(tx, id, recent)
}

// Erased is what has been erased of a subject while it could be the origin of travel.
type Erased struct {
	// UpTo and AskedByMs are the highest in the subject's entries.
	UpTo      uint64
	AskedByMs int64
}

// RecentlyErased returns that for one subject, at the ledger's time.
func (s *Snapshot) RecentlyErased(tenant, subject string, nowMs int64) (erased Erased) {
	for _, recent := range recentErasures.All(s, entry.RecentErasuresOf(tenant, entry.SubjectHash(tenant, subject))) {
		erased.UpTo = max(erased.UpTo, recent.UpTo)
		// An erasure that was dated by clocks which were ahead must not take in all checks until that date.
		if recent.AskedByMs <= nowMs+api.ChallengeLife.Milliseconds() {
			erased.AskedByMs = max(erased.AskedByMs, recent.AskedByMs)
		}
	}
	return erased
}

// Covers reports whether any origin has the place of a check from before an erasure.
func (e Erased) Covers(origins ...api.Origin) bool {
	covered := func(challenge string) bool {
		id, err := wire.ParseChallengeID(challenge)
		return err == nil && id.IssuedMs() <= e.AskedByMs
	}
	return e.AskedByMs != 0 && slices.ContainsFunc(origins, func(origin api.Origin) bool { return covered(origin.Challenge) || covered(origin.TimedIn) })
}

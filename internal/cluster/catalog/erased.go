package catalog

import (
	"fmt"
	"time"

	"regioncheck/internal/ledger/entry"
)

// An ask may bring the token of an erased verdict as its previous one, whose place would then be saved again. Coordinators
// hold no erasures and read nothing at an ask, so each erasure also leaves a small entry for a while.

// originLife is longer than any verdict can be the origin of travel: by then a subject could be anywhere.
const originLife = 24 * time.Hour

// mostRecentErasures bounds what one tenant's erasures take of every coordinator's memory.
const mostRecentErasures = 100_000

type recentErasure struct {
	UpTo  uint64    `json:"up_to"`
	Until time.Time `json:"until"`
}

var recentErasures = NewKind[recentErasure]("recenterasure").Unlisted()

// ErasureExpiry deletes those entries.
var ErasureExpiry = Expiry[recentErasure]{Kind: recentErasures, At: func(e *recentErasure) time.Time { return e.Until }}

func recentErasureID(tenant string, subject [32]byte) string {
	return fmt.Sprintf("%s/%x", tenant, subject)
}

// NoteErasure makes RecentlyErased true of the verdicts that an erasure covers.
func NoteErasure(tx *Tx, r *entry.Removal) {
	id := recentErasureID(r.Tenant, r.Subject)
	if earlier, noted := recentErasures.Read(tx, id); noted || recentErasures.Count(tx.snapshot, r.Tenant+"/") < mostRecentErasures {
		recentErasures.Put(tx, id, recentErasure{UpTo: max(earlier.UpTo, r.UpTo), Until: tx.Now().Add(originLife)})
	}
}

// RecentlyErased reports whether a subject's verdict has been erased while it could be the origin of travel.
func (s *Snapshot) RecentlyErased(tenant, subject string, seq uint64) bool {
	erasure, found := recentErasures.Get(s, recentErasureID(tenant, entry.SubjectHash(tenant, subject)))
	return found && seq <= erasure.UpTo
}

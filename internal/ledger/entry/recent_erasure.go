package entry

import (
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
)

// RecentErasureKind is the kind of catalog entry that holds a RecentErasure.
const RecentErasureKind = "recenterasure"

// originLife is longer than any verdict can be the origin of travel: by then a subject could be anywhere.
const originLife = 24 * time.Hour

// A RecentErasure is what every coordinator keeps in memory of an erasure, for as long as an ask could bring one of its
// verdicts as the previous one. Whatever writes an erasure writes this in the same Txn.
type RecentErasure struct {
	UpTo uint64 `json:"up_to"`
	// AskedByMs, if set, says that no check which was asked for by then is an origin of travel.
	AskedByMs int64     `json:"asked_by_ms,omitzero"`
	Until     time.Time `json:"until"`
}

// RecentErasuresOf returns how the ids of a subject's entries begin.
func RecentErasuresOf(tenant string, subject [32]byte) string {
	return fmt.Sprintf("%s/%x", tenant, subject)
}

// Recent returns an erasure's RecentErasure, and its id.
func (r *Removal) Recent() (id string, recent RecentErasure) {
	recent = RecentErasure{UpTo: r.UpTo, Until: time.UnixMilli(r.AtMs).UTC().Add(originLife)}
	if r.VoidsSaves {
		recent.AskedByMs = r.AtMs
	}
	return RecentErasuresOf(r.Tenant, r.Subject) + "/" + r.ID, recent
}

// RecentKV returns that as an entry of the catalog. There is none for an expiry, or once it has run out.
func (r *Removal) RecentKV(nowMs int64) ([]KV, error) {
	id, recent := r.Recent()
	key := RecentErasureKind + "/" + id
	if r.Expiry() || recent.Until.UnixMilli() <= nowMs || len(key) > MaxName {
		return nil, nil
	}
	encoded, err := json.Marshal(recent)
	return []KV{{Key: key, Value: append([]byte{removalVersion}, encoded...)}}, err
}

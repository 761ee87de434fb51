package catalog

import (
	"context"
	"slices"
	"time"
)

var keyExpiry = Expiry[APIKey]{
	Kind: APIKeys,
	At: func(key *APIKey) time.Time {
		if key.Expired || !key.Revoked.IsZero() {
			return time.Time{}
		}
		return key.Expires
	},
	Mark: func(key *APIKey) { key.Expired = true },
}

// KeepExpiringKeys sets Expired on each API key whose time has come, until ctx ends.
func (c *Catalog) KeepExpiringKeys(ctx context.Context) { keyExpiry.Keep(ctx, c) }

// MakeRoomForAPIKey forgets the keys that were revoked longest ago, if the quota needs that. An unknown key is refused too.
func MakeRoomForAPIKey(tx *Tx) {
	excess := APIKeys.Count(tx.snapshot, "") + 1 - quotas[APIKeys.name].All
	if excess <= 0 {
		return
	}
	type revokedKey struct {
		hash string
		at   time.Time
	}
	var revoked []revokedKey
	for hash, key := range APIKeys.All(tx.snapshot, "") {
		if !key.Revoked.IsZero() {
			revoked = append(revoked, revokedKey{hash, key.Revoked})
		}
	}
	slices.SortFunc(revoked, func(a, b revokedKey) int { return a.at.Compare(b.at) })
	for _, key := range revoked[:min(len(revoked), excess)] {
		APIKeys.Delete(tx, key.hash)
	}
}

package catalog

import (
	"context"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
)

const (
	expireKeysEvery   = time.Second
	expireKeysTimeout = 10 * time.Second
	expireKeysAtOnce  = 500
)

// KeepExpiringKeys sets Expired on each API key whose time has come, until ctx ends.
func (c *Catalog) KeepExpiringKeys(ctx context.Context) {
	for sleep.For(ctx, expireKeysEvery) == nil {
		if len(dueKeys(c.Snapshot(), c.Now())) == 0 {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, expireKeysTimeout)
		_ = c.Update(attempt, expireKeys) // It is tried again, and the key is refused by its date meanwhile.
		cancel()
	}
}

func expireKeys(tx *Tx) error {
	for _, hash := range dueKeys(tx.snapshot, tx.Now()) {
		key, _ := APIKeys.Read(tx, hash)
		key.Expired = true
		APIKeys.Unlisted().Put(tx, hash, key)
	}
	return nil
}

// dueKeys returns some that have expired by the ledger's clock and by this machine's, since one clock ends nothing for good.
func dueKeys(s *Snapshot, ledgerNow time.Time) (hashes []string) {
	now := slices.MinFunc([]time.Time{ledgerNow, time.Now()}, time.Time.Compare)
	for hash, key := range APIKeys.All(s, "") {
		if !key.Expires.IsZero() && !now.Before(key.Expires) && !key.Expired && key.Revoked.IsZero() {
			hashes = append(hashes, hash)
		}
	}
	return hashes[:min(len(hashes), expireKeysAtOnce)]
}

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

package watch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// No recovery gives an agent's key or a join token its power back.
const (
	endedKeys     = catalog.Redo[agentKeys]("agentkeys")
	revokedTokens = catalog.Redo[string]("fleettoken")
)

// agentKeys are those that one edit ended, by removing their servers or giving them other keys.
type agentKeys struct {
	Tenant string `json:"tenant"`
	AtMs   int64  `json:"at_ms"`
	// Hashes has a keyHash for each, one after another. It names no server, since that may be erased later.
	// A removed server also has one with anyKey, since a join is on no list.
	Hashes []byte `json:"hashes"`
}

type keyHash [12]byte

const anyKey = ""

func hashOf(tenant, name, key string) keyHash {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", tenant, name, key))
	return keyHash(sum[:len(keyHash{})])
}

func (a *agentKeys) add(name, key string) {
	hash := hashOf(a.Tenant, name, key)
	a.Hashes = append(a.Hashes, hash[:]...)
}

// listEdits lists the keys that one edit of a tenant's servers ends.
func listEdits(tx *catalog.Tx, writes []catalog.Write[server]) {
	ended, count := agentKeys{Tenant: path.Dir(writes[0].ID), AtMs: tx.Now().UnixMilli()}, 0
	for _, w := range writes {
		old := w.Before
		if old == nil || w.After != nil && (old.Key == "" || old.Key == w.After.Key) {
			continue
		}
		count++
		ended.AtMs = max(ended.AtMs, old.keySinceMs()) // Clocks may have gone back.
		if old.Key != "" {
			ended.add(old.Name, old.Key)
		}
		if w.After == nil {
			ended.add(old.Name, anyKey)
		}
	}
	if count > 0 {
		endedKeys.List(tx, ended, "removed or gave new keys to watched servers of %s: %d", ended.Tenant, count)
	}
}

// listRevokedTokens lists no new token and no use of one, since every recovery ends them all.
func listRevokedTokens(tx *catalog.Tx, writes []catalog.Write[api.FleetToken]) {
	for _, w := range writes {
		if token := w.Before; token != nil && w.After == nil && token.UsesLeft > 0 && tx.Now().Before(token.ExpiresAt) {
			revokedTokens.List(tx, w.ID, "revoked the join token %s of %s", token.ID, path.Dir(w.ID))
		}
	}
}

// Redo removes the servers and join tokens that a recovery has brought back.
func (s *Service) Redo(ctx context.Context) error {
	return errors.Join(
		revokedTokens.Run(ctx, s.Catalog, func(tx *catalog.Tx, id string) error {
			if _, found := tokens.Read(tx, id); found {
				tokens.Unlisted().Delete(tx, id)
			}
			return nil
		}),
		endedKeys.Run(ctx, s.Catalog, func(tx *catalog.Tx, ended agentKeys) error { return s.endKeys(ctx, tx, ended) }),
	)
}

// endKeys leaves a server that has been enrolled again, or given another key, since the edit.
func (s *Service) endKeys(ctx context.Context, tx *catalog.Tx, ended agentKeys) error {
	c, err := s.newChange(ctx, tx, ended.Tenant)
	if err != nil {
		return err
	}
	hashes := map[keyHash]bool{}
	for rest := ended.Hashes; len(rest) >= len(keyHash{}); rest = rest[len(keyHash{}):] {
		hashes[keyHash(rest)] = true
	}
	for _, name := range slices.Sorted(maps.Keys(c.all)) {
		each := c.all[name]
		if each.keySinceMs() <= ended.AtMs && (hashes[hashOf(ended.Tenant, name, each.Key)] || hashes[hashOf(ended.Tenant, name, anyKey)]) {
			c.set(name, nil)
		}
	}
	return c.finish()
}

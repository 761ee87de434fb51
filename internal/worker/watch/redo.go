package watch

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
)

// No recovery gives an agent's key, a server's old terms or a join token its power back.
//
// A server's name and terms can be erased, so the lists have only their hashes, and a lost edit cannot be made again.
// Such a server is removed, so that it is neither confirmed under its old terms nor blamed for checks that it is refused.
// It is marked as lost until its tenant enrols or removes it.
const (
	endedKeys     = catalog.Redo[agentKeys]("agentkeys")
	editedTerms   = catalog.Redo[newTerms]("serverterms")
	revokedTokens = catalog.Redo[string]("fleettoken")
)

var listedTerms = version.Since(version.V2, "servers' edits that outlast a restore")

// agentKeys are those that one edit ended, by removing their servers or giving them other keys.
type agentKeys struct {
	Tenant string `json:"tenant"`
	AtMs   int64  `json:"at_ms"`
	// Hashes has one for each key. A removed server also has one with anyKey, since a join is on no list.
	Hashes hashSet `json:"hashes"`
}

const anyKey = ""

// has reports whether the edit ended that key of a server which has not been enrolled again, or given another key, since.
func (a *agentKeys) has(s *server, key string) bool {
	return s.keySinceMs() <= a.AtMs && a.Hashes[hashOf(a.Tenant, s.Name, key)]
}

// newTerms are those that one edit gave to servers that were enrolled already.
type newTerms struct {
	Tenant string `json:"tenant"`
	// After is the revision that the edit was made from.
	After uint64 `json:"after,string"`
	// Names has a hash with anyKey for each server, and Terms its termsHash.
	Names hashSet `json:"names"`
	Terms hashSet `json:"terms"`
}

func (n *newTerms) has(s *server) bool { return n.Names[hashOf(n.Tenant, s.Name, anyKey)] }

// listEdits lists what one edit of a tenant's servers ends. A new server is not listed, and is only absent after a restore.
func listEdits(tx *catalog.Tx, writes []catalog.Write[server]) {
	tenant := path.Dir(writes[0].ID)
	ended, count := agentKeys{Tenant: tenant, AtMs: tx.Now().UnixMilli(), Hashes: hashSet{}}, 0
	edited := newTerms{Tenant: tenant, After: tx.Snapshot().Revision(), Names: hashSet{}, Terms: hashSet{}}
	for _, w := range writes {
		old, next := w.Before, w.After
		if old == nil {
			continue
		}
		if next == nil || old.Key != "" && old.Key != next.Key {
			count++
			ended.AtMs = max(ended.AtMs, old.keySinceMs()) // Clocks may have gone back.
			ended.Hashes[hashOf(tenant, old.Name, old.Key)] = true
		}
		if next == nil {
			ended.Hashes[hashOf(tenant, old.Name, anyKey)] = true
		} else if termsHash(tenant, next) != termsHash(tenant, old) {
			edited.Names[hashOf(tenant, old.Name, anyKey)] = true
			edited.Terms[termsHash(tenant, next)] = true
		}
	}
	if count > 0 {
		endedKeys.List(tx, ended, "removed or gave new keys to watched servers of %s: %d", tenant, count)
	}
	if len(edited.Names) > 0 && listedTerms.On(tx.Version()) {
		editedTerms.List(tx, edited, "edited watched servers of %s: %d", tenant, len(edited.Names))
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

// A loss is what a recovery has undone of an enrolled server.
type loss int

const (
	nothingLost loss = iota
	editLost
	removalLost
)

// lossOf reads the changes that have yet to be made again. What the tenant has said of the server since the recovery stands.
func lossOf(snapshot *catalog.Snapshot, tenant string, s *server) loss {
	found := nothingLost
	for _, ended := range endedKeys.Waiting(snapshot) {
		switch {
		case ended.Tenant != tenant:
		case ended.has(s, anyKey):
			return removalLost
		case ended.has(s, s.Key):
			found = editLost
		}
	}
	for _, edit := range slices.Backward(editedTerms.Waiting(snapshot)) { // The last may have put the terms back.
		if edit.Tenant == tenant && edit.has(s) {
			if !edit.Terms[termsHash(tenant, s)] && servers.RevisionOf(snapshot, scoped(tenant, s.Name)) <= edit.After {
				found = editLost
			}
			break
		}
	}
	return found
}

// errOutdated refuses the asks of a server that Redo is about to remove.
var errOutdated = api.RetryLater(api.CodeUnavailable, time.Second, "a recovery of the service has lost a change to this server")

// Redo removes the servers and join tokens that a recovery has brought back, and the servers whose edits it has lost.
func (s *Service) Redo(ctx context.Context) error {
	return errors.Join(
		revokedTokens.Run(ctx, s.Catalog, func(tx *catalog.Tx, id string) error {
			if _, found := tokens.Read(tx, id); found {
				tokens.Unlisted().Delete(tx, id)
			}
			return nil
		}),
		endedKeys.Run(ctx, s.Catalog, func(tx *catalog.Tx, ended agentKeys) error {
			return s.removeOutdated(ctx, tx, ended.Tenant, func(each *server) bool { return ended.has(each, each.Key) || ended.has(each, anyKey) })
		}),
		editedTerms.Run(ctx, s.Catalog, func(tx *catalog.Tx, edit newTerms) error { return s.removeOutdated(ctx, tx, edit.Tenant, edit.has) }),
	)
}

// removeOutdated removes those of the servers that one change concerns of which something is lost.
func (s *Service) removeOutdated(ctx context.Context, tx *catalog.Tx, tenant string, concerns func(*server) bool) error {
	c, err := s.newChange(ctx, tx, tenant)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(c.all)) {
		if !concerns(c.all[name]) {
			continue
		}
		switch lossOf(tx.Snapshot(), tenant, c.all[name]) {
		case editLost:
			servers.Lose(tx, scoped(tenant, name),
				"an edit of the server %s of %s, which is no longer watched: run 'regioncheck fleet enrol' with its present terms, or 'fleet remove'", name, tenant)
			c.set(name, nil)
		case removalLost:
			c.set(name, nil)
		case nothingLost:
		}
	}
	return c.finish()
}

// giveUpLost ends the loss of a server that its tenant will not enrol again, and reports whether it had one.
func giveUpLost(tx *catalog.Tx, tenant, name string) bool {
	lost := servers.IsLost(tx.Snapshot(), scoped(tenant, name))
	if lost {
		servers.Delete(tx, scoped(tenant, name))
	}
	return lost
}

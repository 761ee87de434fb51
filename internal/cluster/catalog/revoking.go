package catalog

import (
	"slices"
	"strings"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// This file judges a change by what it writes, so that no route or command has to say that it revokes something.

// An effect is what losing a listed write would do to somebody's rights.
type effect int

const (
	// A routine write is answered at once, so that a cluster can be mended while its bucket is down.
	routine effect = iota
	// A restricting write is answered only once the archive has it.
	restricting
	// A revoking write is restricting, and ends or replaces a right without adding one. So a replica may take it from a list
	// that a writer of the bucket could have cut short.
	revoking
)

// redoEffects are kept by the Redo's name. One that is not here is restricting.
var redoEffects = map[string]effect{
	"border": routine, "zones": routine, "retention": routine, "keyrotation": routine, "serverterms": routine,
	// A node's new join token withdraws the one before, and every recovery ends them all.
	"nodetoken": routine,

	"node": revoking, "noderotation": revoking,
	"sharedkey": revoking, "agentkeys": revoking, "fleettoken": revoking, "closure": revoking,
	"recoverykey": revoking, "auditkey": revoking, "countries": revoking,
}

func effectOf(w entry.Write) effect {
	if len(w.Value) == 0 {
		return routine
	}
	switch kind, id, _ := strings.Cut(w.Key, "/"); kind {
	case redoKind:
		name, _, _ := strings.Cut(id, "/")
		if known, found := redoEffects[name]; found {
			return known
		}
		return restricting
	case "revocation": // Every recovery revokes the certificates of the nodes before it, and one can be abandoned.
		return restricting
	case "hold", "removalpolicy":
		return revoking
	case Listings.name:
		if listing, err := decode[Listing](w.Value); err == nil && !listing.Revoked.IsZero() {
			return revoking
		}
	case APIKeys.name:
		if key, err := decode[APIKey](w.Value); err == nil && !key.Revoked.IsZero() {
			return revoking
		}
	}
	return routine
}

// OnlyRevokes reports whether a listed write ends or replaces a right, and adds none.
func OnlyRevokes(w entry.Write) bool { return effectOf(w) == revoking }

// Restricts reports whether the change must be in the archive before it is answered. It is for a change that has made all of its writes.
func (tx *Tx) Restricts() bool {
	tx.runRules()
	removes := func(part ledger.Txn) bool {
		return slices.ContainsFunc(part.Put, func(kv ledger.KV) bool { return strings.HasPrefix(kv.Key, entry.RemovalKind+"/") })
	}
	restricts := func(w entry.Write) bool { return effectOf(w) != routine }
	return slices.ContainsFunc(tx.parts, removes) || slices.ContainsFunc(tx.toList.writes, restricts)
}

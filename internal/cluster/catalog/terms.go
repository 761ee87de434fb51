package catalog

import (
	"slices"
	"strings"
	"time"

	"regioncheck/internal/ledger"
)

// Lease is how long after a change a coordinator that has not heard of it may still call its snapshot Fresh. It allows
// for a monotonic clock that runs a tenth slower than the one that counts it.
const Lease = staleAfter + staleAfter/9

// ServerKind is the kind of watched servers, which package watch declares.
const ServerKind = "server"

// TermsChanged is when this process last read a change to the terms of checks, which is no earlier than that change was
// saved. A read of the whole catalog counts as one.
func (s *Snapshot) TermsChanged() time.Time { return s.termsChanged }

func (s *Snapshot) termsChangeWith(changes ledger.Changes) bool {
	return changes.Full || slices.ContainsFunc(changes.Deleted, s.isTerm) ||
		slices.ContainsFunc(changes.Put, func(e ledger.Entry) bool { return s.isTerm(e.Key) })
}

// isTerm reports whether a coordinator that missed a write or deletion of this entry could issue a challenge that
// it must not. One that misses a new tenant, API key or server can only refuse.
func (s *Snapshot) isTerm(key string) bool {
	switch kind, id, _ := strings.Cut(key, "/"); kind {
	case Cluster.name, Regions.name, zoneLayers.name, Rechecks.name, Verifiers.name, lastRevocation.name:
		return true
	case Tenants.name, APIKeys.name, ServerKind:
		_, existed := s.rows(kind).Get(id)
		return existed
	default:
		return false
	}
}

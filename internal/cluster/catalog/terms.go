package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// Lease is how long after a change a coordinator that has not heard of it may still call its snapshot Fresh. It allows
// for a monotonic clock that runs a tenth slower than the one that counts it.
const Lease = staleAfter + staleAfter/9

// ServerKind is the kind of watched servers, which package watch declares.
const ServerKind = "server"

// KeyringKind is the kind of the shared keys, which package enrol declares. They are terms, since a coordinator that has missed a new
// signing key would have callers ask again without their previous verdicts.
const KeyringKind = "keyring"

// TermsChanged is when this process last read a change to the terms of checks, which is no earlier than that change was
// saved. A read of the whole catalog counts as one.
func (s *Snapshot) TermsChanged() time.Time { return s.termsChanged }

// TermsRevision is that of the read which TermsChanged dates.
func (s *Snapshot) TermsRevision() uint64 { return s.termsRev }

func (s *Snapshot) termsChangeWith(changes ledger.Changes) bool {
	return changes.Full || slices.ContainsFunc(changes.Deleted, s.isTerm) ||
		slices.ContainsFunc(changes.Put, func(e ledger.Entry) bool { return s.isTerm(e.Key) })
}

// isTerm reports whether a coordinator that missed a write or deletion of this entry could issue a challenge that
// it must not. One that misses a new tenant, API key or server can only refuse. A new kind also belongs in lastChangeOf.
func (s *Snapshot) isTerm(key string) bool {
	switch kind, id, _ := strings.Cut(key, "/"); kind {
	case Cluster.name, Regions.name, zoneLayers.name, Rechecks.name, Verifiers.name, lastRevocation.name, KeyringKind:
		return true
	case Tenants.name, APIKeys.name, ServerKind:
		_, existed := s.rows(kind).Get(id)
		return existed
	default:
		return false
	}
}

// CheckTerms say which entries one challenge was issued from.
type CheckTerms struct {
	Tenant, Region string
	RegionHash     [32]byte
	// Server is the watched server's name, if it is one's. Otherwise it has a rule for re-checks, which may be zero.
	Server  string
	Recheck api.Recheck
	// KeyHash is the start of the hash of the API key that asked for it, if one did.
	KeyHash string
}

// lastChangeOf returns a revision that is no earlier than the last change to those terms. Verifiers and shared keys are left
// out, since each verdict is judged by their latest entries.
func (s *Snapshot) lastChangeOf(check *CheckTerms) (last uint64) {
	// A deleted entry leaves no revision, but that of its kind is no earlier.
	lastOf := func(kind, id string, deleted bool) uint64 {
		entry, exists := s.rows(kind).Get(id)
		if !exists && deleted {
			return cmp.Or(s.tables[kind].rev, s.termsRev)
		}
		return entry.rev
	}
	last = max(lastOf(Cluster.name, SettingsID, false), lastOf(Tenants.name, check.Tenant, true))

	region, exists := RegionFor(s, check.Tenant, check.Region)
	otherBorder := !exists || region.Current() != ShapeID(check.RegionHash)
	otherRule := check.Server == "" && RecheckFor(s, check.Tenant, check.Region) != check.Recheck
	for _, owner := range [...]string{check.Tenant, ""} {
		id := RegionID(owner, check.Region)
		last = max(last, lastOf(Regions.name, id, otherBorder), lastOf(Rechecks.name, id, otherRule), lastOf(zoneLayers.name, id, false))
	}
	if check.Server != "" {
		last = max(last, lastOf(ServerKind, check.Tenant+"/"+check.Server, true))
	}
	if check.KeyHash == "" {
		return last
	}
	if APIKeys.Count(s, check.KeyHash) == 0 {
		return max(last, lastOf(APIKeys.name, check.KeyHash, true))
	}
	for hash := range APIKeys.All(s, check.KeyHash) {
		last = max(last, APIKeys.RevisionOf(s, hash))
	}
	return last
}

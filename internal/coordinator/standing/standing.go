// Package standing says whether a verifier can be relied on. The catalog has what the operator and the survey have
// decided, the roster has its heartbeats, and reach has the tests of its routes. Only this package weighs the three, so
// the picker, the judge, the survey and status agree.
package standing

import (
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/pki/sig"
)

// A State is where one listing of a verifier stands. New challenges name only those that are InService.
type State string

// The states.
const (
	InService State = "in_service"

	// These leave it out of new challenges. The reports that it has been asked for still count.
	Draining    State = "draining"
	Retired     State = "retired" // it has a newer listing at the same position
	Unreachable State = "unreachable"

	// These void its reports too.
	Down      State = "down"
	Probation State = "probation"
	SetAside  State = "set_aside"
	Moved     State = "moved"   // it has been listed elsewhere since
	Removed   State = "removed" // whatever was known against it went with its entry
	Revoked   State = "revoked"
)

// Revision changes whenever Listed may.
func Revision(s *catalog.Snapshot) uint64 {
	return max(catalog.Verifiers.Revision(s), catalog.Listings.Revision(s), catalog.Cluster.Revision(s))
}

// Listed is the state of the listing with that id, as far as the catalog knows.
func Listed(s *catalog.Snapshot, id string) State {
	listing, ok := catalog.Listings.Get(s, id)
	if !ok || !listing.Revoked.IsZero() {
		return Revoked
	}
	v, ok := catalog.Verifiers.Get(s, listing.Verifier)
	if !ok {
		return Removed
	}
	switch current, _ := catalog.Listings.Get(s, v.Listing); {
	case v.Standing == catalog.SetAside:
		return SetAside
	case v.Standing != catalog.Active:
		return Probation
	case current.Position != listing.Position || current.ErrorKm != listing.ErrorKm:
		return Moved
	case v.Listing != id:
		return Retired
	case v.Draining:
		return Draining
	}
	return InService
}

// Live is a verifier's state as far as this coordinator has heard and tested, and how busy it is. It takes no lock.
// The key is the listed one. With no routes, only heartbeats count.
func Live(beats roster.Verifier, routes *reach.Verifier, key sig.PublicKey) (state State, busy float64) {
	switch busy, up := beats.Load(key); {
	case !up:
		return Down, busy
	case routes != nil && !routes.Usable():
		return Unreachable, busy
	default:
		return InService, busy
	}
}

// Of returns the state that an operator should hear of first. A verifier that is drained is expected to go down.
func Of(listed, live State, draining bool) State {
	switch {
	case draining:
		return Draining
	case listed == InService || live == Down:
		return live
	}
	return listed
}

// Discard says why a report under a listing in that Listed state does not count, if it does not.
func (s State) Discard() api.Discard {
	switch s {
	case Revoked:
		return api.DiscardRevoked
	case SetAside, Probation, Moved, Removed: // It was active when it was picked.
		return api.DiscardSetAside
	default:
		return ""
	}
}

// A Past is what the catalog has against one listing's reports.
type Past struct {
	discard      api.Discard
	doubtedUntil time.Time
}

// PastOf returns the Past of the listing with that id. It holds until the Revision changes.
func PastOf(s *catalog.Snapshot, id string) Past {
	past := Past{discard: Listed(s, id).Discard()}
	if past.discard == "" {
		listing, _ := catalog.Listings.Get(s, id)
		v, _ := catalog.Verifiers.Get(s, listing.Verifier)
		past.doubtedUntil = v.DoubtedUntil
	}
	return past
}

// Discard says why a report for a challenge that was issued at that time does not count, if it does not.
func (p Past) Discard(issuedMs int64) api.Discard {
	// A doubt that is dated long after a challenge has expired is from a time when the ledger's clock was ahead.
	if after := p.doubtedUntil.UnixMilli() - issuedMs; after >= 0 && after < 2*api.ChallengeLife.Milliseconds() {
		return api.DiscardSetAside
	}
	return p.discard
}

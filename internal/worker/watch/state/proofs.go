package state

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// Kind is what a proof shows. The values are stored.
type Kind string

// The kinds of proof.
const (
	// Outside and Overruled are rejections: see rejections.go. One is Overruled once the server has been confirmed, rejected
	// under another border or promised to another region.
	Outside   Kind = "outside"
	Overruled Kind = "overruled"
	// Elsewhere says that two verifiers left its site out, and ConfirmedAway that they did so in its last confirmation.
	Elsewhere     Kind = "elsewhere"
	ConfirmedAway Kind = "confirmed_away"
	// Mismatch says that verifiers saw it at differing or unexpected addresses.
	Mismatch  Kind = "mismatch"
	TwoPlaces Kind = "two_places"
	// BeforeEdit is a flag whose cause was about something that an edit has replaced.
	BeforeEdit Kind = "before_edit"
	// Shared is a shared address that an edit of either server has hidden, until its address is next seen.
	Shared Kind = "shared"
)

// A Proof is evidence against a server that rests on one check.
type Proof struct {
	Kind Kind `json:"kind"`
	// AtMs is when it was made. Unless it is a rejection, it lapses once AgeMs is over LastsMs.
	AtMs    int64 `json:"at_ms"`
	AgeMs   int64 `json:"age_ms,omitzero"`
	LastsMs int64 `json:"lasts_ms"`
	// Only a rejection has these. Cited is the sharpest REJECTED that proves the server outside Border. It has no Challenge
	// if that is of another enrolment.
	Border Hash     `json:"border,omitzero"`
	Cited  Citation `json:"cited,omitzero"`
	// Discs are those of that verdict, if release 0.7.0 stored them. A removal drops them, since the name may be erased.
	Discs []api.Circle `json:"discs,omitempty"`
}

// Proofs are those that stand, the oldest first. A rejection that replaces one while that counts in statements takes its place.
//
// A proof does not age with the clock, but with the checks that fail to repeat it. So a server cannot wait one out by being
// stopped or removed, and no outage ends one. One that lapses is deleted, so nothing brings it back.
//
// Invariants: there is at most one of each kind, but one rejection for each border, of which at most one is Outside.
// A list is never changed in place.
type Proofs []Proof

// Find returns the proof of a kind.
func (all Proofs) Find(kind Kind) (Proof, bool) {
	for _, p := range all {
		if p.Kind == kind {
			return p, true
		}
	}
	return Proof{}, false
}

func (all Proofs) has(kind Kind) bool {
	_, found := all.Find(kind)
	return found
}

// each returns the proofs as change leaves them, without those for which it returns false.
func (all Proofs) each(change func(*Proof) (keep bool)) (kept Proofs) {
	for _, p := range all {
		if change(&p) {
			kept = append(kept, p)
		}
	}
	return kept
}

func (all Proofs) without(kinds ...Kind) Proofs {
	return all.each(func(p *Proof) bool { return !slices.Contains(kinds, p.Kind) })
}

// ageProofs takes in a check. It stands for the time since the last, but for no more than an agent may take.
func (s *Server) ageProofs(down downtime) {
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		if p.IsRejection() {
			return true
		}
		workedMs := down.working(max(p.AtMs, s.Pace.HeardMs), s.AtMs)
		p.AgeMs += min(max(workedMs, 0), Patience*s.Pace.IntervalMs)
		return p.AgeMs <= p.LastsMs
	})
}

// proof returns one that is made now.
func (s *Server) proof(kind Kind) Proof {
	return Proof{Kind: kind, AtMs: s.AtMs, LastsMs: ProofLasts * s.Terms.IntervalMs}
}

func (s *Server) prove(kind Kind) {
	s.Proofs = append(s.Proofs.without(kind), s.proof(kind))
	if kind == Elsewhere || kind == ConfirmedAway || kind == BeforeEdit {
		s.Site.Refuted = true
	}
}

// prolongProofs takes in an interval. A longer one has fewer checks, and a shorter one must not make a proof lapse sooner.
func (s *Server) prolongProofs() {
	lastsMs := ProofLasts * s.Terms.IntervalMs
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		if !p.IsRejection() {
			p.LastsMs = max(p.LastsMs, lastsMs)
		}
		return true
	})
	if seen := &s.Site.Seen; s.AtMs-seen.AtMs <= seen.LastsMs {
		seen.LastsMs = max(seen.LastsMs, lastsMs)
	}
}

// Redraw takes in the border that is in force. Calling it again with the same one does no harm.
func (s *Server) Redraw(border Border) {
	// A Server that has just been loaded has no Border, and a new one may be dated before the time that it has reached.
	// Then only its confirmation, or the mark of another check, tells under which it was checked.
	redrawn := s.Border != Border{} && s.Border.Hash != border.Hash
	outdated := s.Confirmation.Border != border.Hash
	if s.Border == (Border{}) && s.Pace.Under < 0 {
		redrawn = s.Pace.Under != markOf(border.Hash)
	}
	switch {
	case redrawn, outdated && s.Confirmation.holds(s.AtMs-s.Confirmation.AtMs):
		s.endChecks()
	case outdated:
		s.cutConfirmation(0)
	}
	s.Border = border
}

// A Sighting is a verdict's signed circle. Someone with the server's key was inside it, even if one verifier lied.
// Later ones are compared with it for LastsMs.
type Sighting struct {
	api.Circle
	AtMs    int64 `json:"at_ms"`
	LastsMs int64 `json:"lasts_ms"`
}

func (s *Server) sight(next api.Circle) {
	seen := s.Site.Seen
	ageMs := s.AtMs - seen.AtMs
	gapKm := geo.DistanceKm(geo.Point(next.Centre), geo.Point(seen.Centre))
	apart := ageMs <= seen.LastsMs && gapKm > next.RadiusKm+seen.RadiusKm+2*api.SiteErrorKm
	if apart {
		s.prove(TwoPlaces)
	}
	// A vague circle meets every other, so it does not soon replace a sharp one.
	if apart || ageMs > seen.LastsMs/2 || next.RadiusKm <= 2*seen.RadiusKm {
		s.Site.Seen = Sighting{next, s.AtMs, ProofLasts * s.Terms.IntervalMs}
	}
}

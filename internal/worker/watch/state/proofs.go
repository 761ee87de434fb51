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
	// Outside is a REJECTED. It is Overruled while the server has since been confirmed under other borders only, or is promised
	// to another region, and after ten intervals if its border has been replaced by one that its discs do not prove it outside.
	// That flags nothing, until its border returns.
	Outside   Kind = "outside"
	Overruled Kind = "overruled"
	// Dropped stands for the rejections that there was no room for.
	Dropped Kind = "dropped"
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

// MostRejections is for how many borders a server keeps one.
const MostRejections = 5

// A Proof is evidence against a server that rests on one check.
type Proof struct {
	Kind Kind `json:"kind"`
	// AtMs is when it was made. It lapses once AgeMs is over LastsMs, but see Stands.
	AtMs    int64 `json:"at_ms"`
	AgeMs   int64 `json:"age_ms,omitzero"`
	LastsMs int64 `json:"lasts_ms"`
	// Only a rejection has these.
	Border Hash     `json:"border,omitzero"`
	Cited  Citation `json:"cited,omitzero"`
	// Discs are those of its reports, by which it is judged against later borders. A removal drops them.
	// It takes over those of the rejection before it, if its own are only vaguer.
	Discs []api.Circle `json:"discs,omitempty"`
}

func (p Proof) isRejection() bool { return p.Kind == Outside || p.Kind == Overruled }

// Proofs are those that stand, the oldest first.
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

// RejudgedUnder reports whether any has discs from under another border.
func (all Proofs) RejudgedUnder(border Hash) bool {
	return slices.ContainsFunc(all, func(p Proof) bool { return len(p.Discs) > 0 && p.Border != border })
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

// with adds a proof in place of any that it repeats.
func (all Proofs) with(next Proof) Proofs {
	if !next.isRejection() {
		return append(all.without(next.Kind), next)
	}
	if next.Kind == Outside {
		all = all.overruled()
	}
	all = append(all.withoutRejection(next.Border), next)
	if rejections := all.each((*Proof).isRejection); len(rejections) > MostRejections {
		oldest, _ := rejections.Find(Overruled)
		return all.withoutRejection(oldest.Border).with(oldest.as(Dropped))
	}
	return all
}

func (all Proofs) withoutRejection(border Hash) Proofs {
	return all.each(func(p *Proof) bool { return !p.isRejection() || p.Border != border })
}

// as returns a proof of another kind that lapses when p does.
func (p Proof) as(kind Kind) Proof {
	return Proof{Kind: kind, AtMs: p.AtMs, AgeMs: p.AgeMs, LastsMs: p.LastsMs}
}

func (all Proofs) overruled() Proofs {
	return all.each(func(p *Proof) bool {
		if p.Kind == Outside {
			p.Kind = Overruled
		}
		return true
	})
}

// ageProofs takes in a check. It stands for the time since the last, but for no more than an agent may take.
func (s *Server) ageProofs(v *Verdict, down downtime) {
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		workedMs := down.working(max(p.AtMs, s.Pace.HeardMs), s.AtMs)
		p.AgeMs += min(max(workedMs, 0), Patience*s.Pace.IntervalMs)
		// A border that has been replaced may have been wrong, and not every honest server can be confirmed.
		replaced := p.Border != Hash{} && p.Border != s.Border.Hash
		if p.Kind == Outside && replaced && p.AgeMs > p.LastsMs && !v.leavesOutside(p) {
			p.Kind = Overruled
		}
		return s.Stands(p)
	})
}

// Stands reports whether a proof has yet to lapse. A REJECTED does not until a confirmation has followed it, because a server
// that is outside can make every later check INCONCLUSIVE by adding delay.
func (s *Server) Stands(p *Proof) bool {
	confirmedSince := !s.Site.Refuted || s.Confirmation.AtMs >= p.AtMs
	return p.AgeMs <= p.LastsMs || p.Kind == Outside || p.Kind == Overruled && !confirmedSince
}

// proof returns one that is made now.
func (s *Server) proof(kind Kind) Proof {
	return Proof{Kind: kind, AtMs: s.AtMs, LastsMs: ProofLasts * s.Terms.IntervalMs}
}

func (s *Server) prove(kind Kind) {
	s.Proofs = s.Proofs.with(s.proof(kind))
	if kind == Elsewhere || kind == ConfirmedAway || kind == BeforeEdit {
		s.Site.Refuted = true
	}
}

// reject takes in a REJECTED as Outside or Overruled.
func (s *Server) reject(kind Kind, v *Verdict, cited Citation) {
	rejection := s.proof(kind)
	rejection.Border = v.Asked.Border
	rejection.Cited = cited
	if s.RemovedMs == 0 {
		rejection.Discs = v.Discs
	}
	s.Proofs = s.Proofs.with(rejection)
	s.Site.Refuted = true
}

// prolongProofs takes in an interval. A longer one has fewer checks, and a shorter one must not make a proof lapse sooner.
func (s *Server) prolongProofs() {
	lastsMs := ProofLasts * s.Terms.IntervalMs
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		p.LastsMs = max(p.LastsMs, lastsMs)
		return true
	})
	if seen := &s.Site.Seen; s.AtMs-seen.AtMs <= seen.LastsMs {
		seen.LastsMs = max(seen.LastsMs, lastsMs)
	}
}

// Redraw takes in the border that is in force. Calling it again with the same one does no harm.
func (s *Server) Redraw(border Border) {
	s.Border = border
	if s.Confirmation.Border != border.Hash {
		s.endConfirmation()
	}
	if s.Proofs.has(BeforeEdit) {
		return
	}
	returned := slices.IndexFunc(s.Proofs, func(p Proof) bool { return p.Kind == Overruled && p.Border == border.Hash })
	dropped, hasDropped := s.Proofs.Find(Dropped)
	switch {
	case returned >= 0:
		rejection := s.Proofs[returned]
		rejection.Kind = Outside
		if later, outside := s.Proofs.Find(Outside); !outside || later.AtMs <= rejection.AtMs {
			s.Proofs = s.Proofs.with(rejection)
			s.Site.Refuted = true
		}
	case hasDropped && !s.Proofs.has(Outside) && s.Confirmation.Border != border.Hash: // It may have been under this one.
		s.Proofs = s.Proofs.with(dropped.as(BeforeEdit))
	}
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

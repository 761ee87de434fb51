package state

import (
	"cmp"
	"net/netip"

	"regioncheck/api"
)

// A Verdict is one of a name's, under whatever terms.
type Verdict struct {
	Cited   Citation
	Outcome api.Outcome
	Asked   Asked
	// FollowUp says that its verifiers were far from the site, and that it proves no data.
	FollowUp bool
	// VerifiersDown says that it was made with too few verifiers to confirm anyone, and proved nothing.
	VerifiersDown bool
	Findings
	// Slot is set if its challenge was a slot's.
	Slot *Answers
	// Sharper is an earlier rejection that also holds under a REJECTED's border, and places the server more exactly.
	Sharper *Proof
}

// Asked are the terms of a verdict's challenge.
type Asked struct {
	Enrolment, Region string
	Position          api.Point
	Border            Hash
	// Data is empty if it timed the key alone.
	Data string
}

// Findings are what one check shows of a server. All but Anchor rest on two verifiers or more.
type Findings struct {
	// Best and Second are the quickest readings at two or more verifiers. One verifier's lie can make the best no slower, and
	// the second no quicker, than an honest one.
	Best, Second Reading
	// Anchor is the quickest at the healthy verifiers nearest to the site, even if that is one, and NearestKm their distance.
	// LoneAnchor says that it is.
	Anchor     Reading
	NearestKm  int
	LoneAnchor bool
	// Elsewhere says that the site was left out, Split that no one place fits the discs, and Mismatch that verifiers saw
	// unexpected or differing addresses. Disputed says that one of these rests on one verifier.
	Elsewhere, Split, Mismatch, Disputed bool
	// Within is a circle that held the key, and Address the one that most verifiers saw.
	Within  *api.Circle
	Address netip.Addr
	// NoData says that its answers were not from its data, and Spoiled that a verifier failed.
	NoData, Spoiled bool
}

// Counts are what a verdict adds to a server's account.
type Counts struct {
	// Check says that a verdict was under the terms in force, and no follow-up.
	Check bool
	Slot  *AnsweredSlot
}

// InForce reports whether a verdict was asked under the terms that the server has now.
func (s *Server) InForce(asked *Asked) bool {
	return s.enrolledAs(asked) && (asked.Border == s.Border.Hash || asked.Border == s.Border.Undated)
}

func (s *Server) enrolledAs(asked *Asked) bool {
	return s.RemovedMs == 0 && asked.Enrolment == s.Terms.Enrolment && (asked.Data == "" || asked.Data == s.Terms.Data)
}

// Take takes in the name's next verdict. It speaks for the server only if its terms are in force, but against it under any.
func (s *Server) Take(v *Verdict, x *Outages) (counts Counts) {
	if !s.InForce(&v.Asked) {
		s.hearLate(v, x)
		s.takeLate(v)
		return counts
	}
	s.Last.Cited = v.Cited
	switch {
	case v.FollowUp:
		s.takeEvidence(v)
		return counts
	case v.VerifiersDown: // It shows only that the agent is running.
		s.Last.Spoiled = true
	default:
		s.ageProofs(x.down)
		s.takeEvidence(v)
		s.takeCheck(v, x)
	}
	s.Pace.hear(&s.Terms, s.AtMs)
	counts = Counts{Check: true, Slot: s.answeredSlot(v)}
	s.scoreSlot(v, x)
	if v.Outcome == api.Confirmed {
		s.confirm(v, v.Slot == nil || counts.Slot != nil && counts.Slot.Clean)
	} else {
		s.Pace.Under = markOf(s.Border.Hash)
	}
	return counts
}

// takeEvidence takes in what even a follow-up can show.
func (s *Server) takeEvidence(v *Verdict) {
	if v.Within != nil {
		s.sight(*v.Within)
	}
	if v.Split {
		s.prove(TwoPlaces)
	}
	if v.Outcome == api.Rejected {
		s.reject(Outside, v)
	} else if v.Elsewhere {
		s.prove(Elsewhere)
	}
}

func (s *Server) takeCheck(v *Verdict, x *Outages) {
	confirmed := v.Outcome == api.Confirmed
	s.Last.Spoiled = v.Spoiled
	s.Last.Disputed = v.Disputed
	if v.Address.IsValid() {
		site := &s.Site
		site.AddressConfirmed = confirmed || site.AddressConfirmed && NetworkOf(v.Address) == NetworkOf(site.Address)
		site.Address = v.Address
		site.AddressMs = s.AtMs
		s.Proofs = s.Proofs.without(Shared)
	}
	if v.Mismatch {
		s.prove(Mismatch)
	}
	// In an outage, and in the rush after it, the service's own trouble may have slowed a check or lost its blocks.
	disturbed := x.down.disturbs(s.AtMs, Patience*s.Terms.IntervalMs)
	if confirmed || !disturbed {
		s.takeTrip(v, x.down)
	}
	switch {
	case s.Terms.Data == "": // A check of the key alone does not excuse data that was not proven.
	case confirmed, !v.NoData && v.Best.measured():
		s.Last.NoData = 0
	case v.NoData && !disturbed:
		s.Last.NoData++
	}
}

// confirm takes in a CONFIRMED. A statement gives credit for it only if it is clean.
func (s *Server) confirm(v *Verdict, clean bool) {
	s.LastClean = new(s.cleanConfirmation())
	if clean {
		s.LastClean = nil
	}
	s.Confirmation = Confirmation{AtMs: s.AtMs, ForMs: Patience * s.Terms.IntervalMs, Border: v.Asked.Border}
	s.endRejections()
	s.Proofs = s.Proofs.without(Elsewhere, ConfirmedAway, Mismatch, BeforeEdit)
	s.Site.Refuted = false
	if v.Elsewhere {
		s.prove(ConfirmedAway)
	}
	s.Trips.confirm(&v.Findings, s.Site.Left != nil, s.Terms.IntervalMs)
	s.nameWitnesses(v.Slot)
	s.Site.Left = nil
}

// hearLate takes in that the agent has had a check whose terms ended meanwhile, and now sleeps. If only the border has
// changed, all that it shows of the server counts, but for a confirmation. Other terms could be changed to hide that.
func (s *Server) hearLate(v *Verdict, x *Outages) {
	switch {
	case v.FollowUp:
	case s.enrolledAs(&v.Asked):
		if !v.VerifiersDown {
			s.takeCheck(&Verdict{Findings: v.Findings}, x)
		}
		s.Pace.overhear(&s.Terms, s.AtMs)
		s.scoreSlot(v, x)
	case s.Pace.Late < mostLate:
		s.Pace.Late++
		s.Pace.overhear(&s.Terms, cmp.Or(s.RemovedMs, s.AtMs))
	}
}

// takeLate takes in what a verdict proves against a server whose terms have ended.
func (s *Server) takeLate(v *Verdict) {
	switch rejected := v.Outcome == api.Rejected; {
	case v.VerifiersDown:
		return
	case rejected && v.Asked.Region == s.Terms.Region:
		s.reject(Outside, v)
	case rejected:
		s.prove(BeforeEdit)
		s.reject(Overruled, v)
	case v.Elsewhere && v.Asked.Position != s.Terms.Position:
		s.prove(BeforeEdit)
	case v.Elsewhere:
		s.prove(Elsewhere)
	}
	if v.Split {
		s.prove(TwoPlaces)
	}
	if v.Mismatch && !v.FollowUp {
		s.prove(Mismatch)
	}
}

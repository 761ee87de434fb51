package state

// This file says what a statement counts each moment as. That depends only on the server's verdicts and terms. It does not say
// why a verdict is missing or proves nothing, because a host's fault and the service's can look the same.

import (
	"math"
	"slices"

	"regioncheck/api"
)

// Each moment is in the first of these that applies. They are stored as standings, which every release can read.
var (
	// Rejected follows a REJECTED under the border in force, for two intervals or until a CONFIRMED.
	Rejected = Standing{State: api.StateOutside}
	// Confirmed follows a CONFIRMED under the terms in force, for two intervals. With data, its slot must have been clean.
	Confirmed = Standing{State: api.StateConfirmed}
	// Unproven follows any other check, for two intervals.
	Unproven = Standing{State: api.StateUnprovable}
	// NoVerdict is all other time. Its cause keeps release 0.7.0 from signing it as an incident.
	NoVerdict = Standing{api.StateSilent, api.CauseNew}
)

// A Stretch is a time with one Standing.
type Stretch struct {
	Standing
	FromMs, ToMs int64
}

// Pass moves the server on to a time, if that is later. Each millisecond counts as what was measured at its end.
// With no count, nothing is counted.
func (s *Server) Pass(toMs int64, count func(Stretch)) {
	if count == nil {
		s.Wait(toMs)
	}
	for s.AtMs < toMs {
		measured, untilMs := s.measuredAt(s.AtMs + 1)
		endMs := min(toMs, untilMs)
		count(Stretch{measured, s.AtMs, endMs})
		s.AtMs = endMs
	}
}

// measuredAt also returns the last time for which that holds, if no event comes first.
func (s *Server) measuredAt(ms int64) (_ Standing, untilMs int64) {
	if p, found := s.Proofs.rejectionUnder(s.Border.Hash); found && ms <= p.provesUntilMs() {
		return Rejected, p.provesUntilMs()
	}
	if proof := s.cleanConfirmation(); proof.holds(ms - proof.AtMs) {
		return Confirmed, proof.AtMs + proof.ForMs
	}
	if checkedUntilMs := s.Pace.CheckedMs + Patience*s.Terms.IntervalMs; ms <= checkedUntilMs && s.lastCheckProvedNothing() {
		return Unproven, checkedUntilMs
	}
	return NoVerdict, math.MaxInt64
}

// lastCheckProvedNothing is false for a check whose terms have ended, and for a proof that a longer interval has outlasted.
// A REJECTED that came after the check, as its follow-up's does, stands in for it.
func (s *Server) lastCheckProvedNothing() bool {
	checkedMs := s.Pace.CheckedMs
	if checkedMs == 0 || s.Pace.Fresh || s.cleanConfirmation().AtMs == checkedMs {
		return false
	}
	return !slices.ContainsFunc(s.Proofs, func(p Proof) bool { return p.IsRejection() && p.AtMs >= checkedMs })
}

// provesUntilMs is two intervals after a rejection, as the interval then was, or the end of one that it replaced if that is later.
func (p *Proof) provesUntilMs() int64 { return p.AtMs + Patience*p.LastsMs/ProofLasts }

func (p *Proof) proveUntil(ms int64) { p.LastsMs = (ms - p.AtMs) * ProofLasts / Patience }

// FirstRejectionThatCountsAfter returns when the earliest was made of those that a statement would count after a time.
func (all Proofs) FirstRejectionThatCountsAfter(ms int64) (atMs int64, found bool) {
	for _, p := range all {
		if p.IsRejection() && p.provesUntilMs() > ms && (!found || p.AtMs < atMs) {
			atMs, found = p.AtMs, true
		}
	}
	return atMs, found
}

// CutRejections lets none count for over two of the intervals that the server had at its time. intervalAt may return 0 to leave one as it is.
func (s *Server) CutRejections(intervalAt func(ms int64) int64) {
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		if intervalMs := intervalAt(p.AtMs); p.IsRejection() && intervalMs != 0 {
			p.LastsMs = min(p.LastsMs, ProofLasts*intervalMs)
		}
		return true
	})
}

// cleanConfirmation returns the last one that earns confirmed time.
func (s *Server) cleanConfirmation() Confirmation {
	if s.LastClean != nil {
		return *s.LastClean
	}
	return s.Confirmation
}

// cutConfirmation lets no confirmation so far hold for longer than some time.
func (s *Server) cutConfirmation(forMs int64) {
	s.Confirmation.ForMs = min(s.Confirmation.ForMs, forMs)
	if s.LastClean != nil {
		s.LastClean = &Confirmation{AtMs: s.LastClean.AtMs, ForMs: min(s.LastClean.ForMs, forMs), Border: s.LastClean.Border}
	}
}

// ForgetUnclean is for a record that has no room for LastClean. The server is then confirmed only while a clean slot says so.
func (s *Server) ForgetUnclean() {
	clean := s.cleanConfirmation()
	s.Confirmation.AtMs = clean.AtMs
	s.Confirmation.ForMs = clean.ForMs
	s.LastClean = nil
}

// ProvenNow returns what a verdict that it has just taken proves of the server's site.
func (s *Server) ProvenNow() (all []Standing) {
	for _, p := range s.Proofs {
		switch {
		case p.AtMs != s.AtMs:
		case p.Kind == Elsewhere, p.Kind == ConfirmedAway:
			all = append(all, Standing{api.StateUnconfirmed, api.CauseNotAtSite})
		case p.Kind == TwoPlaces:
			all = append(all, Standing{api.StateUnconfirmed, api.CauseTwoPlaces})
		}
	}
	return all
}

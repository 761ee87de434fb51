package state

import (
	"cmp"

	"regioncheck/api"
)

const (
	// Patience is how many intervals a confirmation lasts, and a server may go without a verdict.
	Patience = 2
	// ProofLasts is for how many intervals of checks that prove nothing either way a proof keeps a server flagged. It must
	// outlast such checks, because a server can always bring one about by withholding a report.
	ProofLasts = 10
)

// Standing is a server's one state, and why it is in it.
type Standing struct {
	State api.ServerState `json:"state"`
	Cause api.Cause       `json:"cause,omitzero"`
}

// Flagged reports whether the server needs attention.
func (s Standing) Flagged() bool {
	if s.State == api.StateConfirmed {
		return s.Cause != ""
	}
	return s.State != api.StateUnprovable && s.Cause != api.CauseNew
}

// Proven reports whether the flag rests on a proof of where the server is.
func (s Standing) Proven() bool {
	return s.State == api.StateOutside || s.Cause == api.CauseNotAtSite || s.Cause == api.CauseTwoPlaces
}

// Standing is how the server stands at a time, if no event comes before that. It raises no flag for time in which an
// outage may yet turn out to have begun.
func (s *Server) Standing(nowMs int64, x *Outages) Standing {
	return s.standingAt(nowMs, min(nowMs, cmp.Or(x.knownMs, nowMs)), x)
}

// standingAt applies the first rule that fits. Proofs come before all else, so that a host cannot hide one behind a lesser flag.
func (s *Server) standingAt(nowMs, knownMs int64, x *Outages) Standing {
	switch {
	case s.outside():
		return Standing{State: api.StateOutside}
	case s.Proofs.has(Elsewhere):
		return Standing{api.StateUnconfirmed, api.CauseNotAtSite}
	}
	// These causes flag a server, but do not contradict a confirmation that its key is inside the region.
	byChecks := s.byChecks(nowMs, knownMs, x)
	flag := Standing{State: api.StateUnconfirmed}
	if byChecks.State == api.StateConfirmed {
		flag.State = api.StateConfirmed
	}
	switch {
	case s.Proofs.has(TwoPlaces):
		flag.Cause = api.CauseTwoPlaces
	case !byChecks.Flagged() && (s.Neighbours.Shared || s.Proofs.has(Shared)):
		flag.Cause = api.CauseSharedAddress
	case s.Proofs.has(ConfirmedAway):
		flag.Cause = api.CauseNotAtSite
	default:
		return byChecks
	}
	return flag
}

// byChecks counts whatever raises or clears a flag in time in which the service is known to have worked.
func (s *Server) byChecks(nowMs, knownMs int64, x *Outages) Standing {
	switch {
	case s.Pace.silent(knownMs, x.down):
		return Standing{api.StateSilent, s.whySilent()}
	case s.Score.Flagged && s.scored():
		return Standing{api.StateUnconfirmed, api.CauseSlowAnswers}
	case s.Proofs.has(BeforeEdit):
		return Standing{api.StateUnconfirmed, api.CauseFlaggedBeforeEdit}
	case s.Confirmation.holds(nowMs - s.Confirmation.AtMs):
		return Standing{State: api.StateConfirmed}
	}
	if cause := s.doubt(); cause != "" && !s.Confirmation.holds(x.down.working(s.Confirmation.AtMs, knownMs)) {
		return Standing{api.StateUnconfirmed, cause}
	}
	switch {
	case s.Terms.Key == "": // No agent has joined, so it could have had no check, whatever the service did.
		return Standing{api.StateSilent, api.CauseNew}
	case s.Pace.silent(nowMs, nil) || s.Last.Spoiled || x.down.covers(nowMs):
		return Standing{api.StateUnprovable, api.CauseOutage}
	case s.Pace.Fresh:
		return Standing{api.StateSilent, api.CauseNew}
	case s.Last.Disputed:
		return Standing{api.StateUnprovable, api.CauseDisputed}
	case suspicion(s.Trips.Recent[0], s.usual()) != "" || s.Last.NoData > 0 && s.Terms.Data != "" || s.Trips.Unanchored > 0:
		return Standing{api.StateUnprovable, api.CauseRechecking}
	}
	return Standing{api.StateUnprovable, api.CauseFitsSite}
}

func (s *Server) whySilent() api.Cause {
	switch {
	case s.Terms.Key == "":
		return api.CauseNoKey
	case s.Pace.CheckedMs == 0:
		return api.CauseNeverChecked
	}
	return api.CauseStopped
}

// doubt returns what flags the server unless it is confirmed, if anything does.
func (s *Server) doubt() api.Cause {
	switch {
	case s.Last.NoData > 1 && s.Terms.Data != "": // One check can fail while a commitment is being renewed.
		return api.CauseDataNotProven
	case s.Proofs.has(Mismatch):
		return api.CauseAddressMismatch
	case s.Trips.suspect(s.usual()):
		return suspicion(s.Trips.Recent[0], s.usual())
	case s.Trips.Unanchored >= ProofLasts && s.Trips.AnchorSlow:
		return api.CauseSlower
	case s.Trips.Unanchored >= ProofLasts:
		return api.CauseUnreachable
	}
	return ""
}

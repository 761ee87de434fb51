package watch

import (
	"cmp"

	"regioncheck/api"
)

const (
	// patience is how many intervals a confirmation lasts, and a server may go without a verdict.
	patience = 2
	// proofLasts is for how many intervals a proof against a server keeps it flagged, while its later checks prove
	// nothing either way. It must outlast such checks, because a server can always bring one about by withholding a report.
	proofLasts = 10
)

// circumstances are the facts that a server's state depends on, beside its own verdicts.
type circumstances struct {
	nowMs int64
	// down lists the service's outages in the server's region. If knownMs is set, the list is complete only up to then.
	knownMs int64
	down    downtime
	// peers is the usual reading at the server's position, if there is one, and shared says that a distant site has its address.
	peers  reading
	shared bool
}

// stateOf puts a server in its one state.
func stateOf(s *server, m *memory, c *circumstances) (api.ServerState, api.Cause) {
	state, cause := stateByChecks(s, m, c)
	if flagged(state, cause) {
		return state, cause
	}
	// These causes flag a server, but do not contradict a confirmation that its key is inside the region.
	switch {
	case m.stands(m.TwoPlacesMs, s, c.down):
		cause = api.CauseTwoPlaces
	case c.shared || m.stands(m.SharedMs, s, c.down):
		cause = api.CauseSharedAddress
	case m.ConfirmedAway && m.stands(m.ConfirmedMs, s, c.down):
		cause = api.CauseNotAtSite
	default:
		return state, cause
	}
	if state != api.StateConfirmed {
		state = api.StateUnconfirmed
	}
	return state, cause
}

// stands reports whether a proof against the server, made at that time, has not lapsed yet.
func (m *memory) stands(proofMs int64, s *server, down downtime) bool {
	return proofMs != 0 && down.working(proofMs, m.CheckedMs) <= m.proofLastsMs(proofMs, s)
}

func (m *memory) proofLastsMs(proofMs int64, s *server) int64 {
	if proofMs <= m.LongerUntilMs {
		return proofLasts * max(m.intervalMs(s), m.LongerMs)
	}
	return proofLasts * m.intervalMs(s)
}

// stateByChecks gives the state by the first rule that applies. Whatever raises or clears a flag is counted in time in
// which the service is known to have worked.
func stateByChecks(s *server, m *memory, c *circumstances) (api.ServerState, api.Cause) {
	knownMs := min(c.nowMs, cmp.Or(c.knownMs, c.nowMs))
	silent, overdue := m.silent(s, c.down, knownMs), m.silent(s, nil, c.nowMs)
	// Wrong clocks may have dated a confirmation in the future.
	dated := m.ConfirmedMs != 0 && !m.TermsEnded && m.ConfirmedMs-c.nowMs <= clockSlack.Milliseconds()
	excused := dated && c.down.working(m.ConfirmedMs, knownMs) <= m.confirmedForMs(s)
	usual, hasData := m.usual(c.peers), s.Data != ""

	switch {
	case silent && s.Key == "":
		return api.StateSilent, api.CauseNoKey
	case silent && m.CheckedMs == 0:
		return api.StateSilent, api.CauseNeverChecked
	case silent:
		return api.StateSilent, api.CauseStopped
	case m.stands(m.OutsideMs, s, c.down):
		return api.StateOutside, ""
	case m.stands(m.ElsewhereMs, s, c.down):
		return api.StateUnconfirmed, api.CauseNotAtSite
	case m.Slots.Flagged && hasData:
		return api.StateUnconfirmed, api.CauseSlowAnswers
	case m.stands(m.OldFlagMs, s, c.down):
		return api.StateUnconfirmed, api.CauseFlaggedBeforeEdit
	case dated && c.nowMs-m.ConfirmedMs <= m.confirmedForMs(s):
		return api.StateConfirmed, ""
	case excused:
	case m.NoData > 1 && hasData: // One check can fail while a commitment is being renewed.
		return api.StateUnconfirmed, api.CauseDataNotProven
	case m.stands(m.MismatchMs, s, c.down):
		return api.StateUnconfirmed, api.CauseAddressMismatch
	case m.suspect(usual):
		return api.StateUnconfirmed, suspicion(m.Recent[0], usual)
	case m.Unanchored >= proofLasts:
		return api.StateUnconfirmed, api.CauseUnreachable
	}
	switch {
	case overdue || m.Spoiled || c.down.covers(c.nowMs):
		return api.StateUnprovable, api.CauseOutage
	case m.CheckedMs == 0 || m.AwaitedMs != 0:
		return api.StateSilent, api.CauseNew
	case m.Disputed:
		return api.StateUnprovable, api.CauseDisputed
	case suspicion(m.Recent[0], usual) != "" || m.NoData > 0 && hasData || m.Unanchored > 0:
		return api.StateUnprovable, api.CauseRechecking
	}
	return api.StateUnprovable, api.CauseFitsSite
}

func flagged(state api.ServerState, cause api.Cause) bool {
	if state == api.StateConfirmed {
		return cause != ""
	}
	return state != api.StateUnprovable && cause != api.CauseNew
}

package fleet

import (
	"cmp"
	"slices"

	"regioncheck/api"
)

const (
	// patience is how many intervals a confirmation lasts, and a server may go without a verdict.
	patience = 2
	// proofLasts is for how many intervals a proof against a server outweighs checks that prove
	// nothing. A server can always make those, by withholding a report.
	proofLasts = 10
	// The slowest ordinary link takes this many times straight fibre, and 4.5 ms more.
	slowestStretch  = 2.5
	slowestAccessKm = 460
)

// circumstances are what a server's memory is judged in.
type circumstances struct {
	nowMs int64
	down  downtime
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
	// These take nothing from a proof that a holder of the key is inside.
	switch {
	case m.stands(m.TwoPlacesMs, s):
		cause = api.CauseTwoPlaces
	case c.shared:
		cause = api.CauseSharedAddress
	case m.ConfirmedAway && m.stands(m.ConfirmedMs, s):
		cause = api.CauseNotAtSite
	default:
		return state, cause
	}
	if state != api.StateConfirmed {
		state = api.StateUnconfirmed
	}
	return state, cause
}

// stands reports whether a proof of that time still outweighs the checks since.
func (m *memory) stands(proofMs int64, s *server) bool {
	return proofMs != 0 && m.CheckedMs-proofMs <= proofLasts*s.intervalAfterMs(m.CheckedMs)
}

// stateByChecks gives the state by the first rule that applies.
func stateByChecks(s *server, m *memory, c *circumstances) (api.ServerState, api.Cause) {
	heardMs := max(m.CheckedMs, s.SinceMs)
	interval := s.intervalAfterMs(heardMs)
	quiet := c.nowMs - heardMs
	overdue := quiet > patience*interval
	silent := overdue && quiet-c.down.between(heardMs, c.nowMs) > patience*interval
	usual := cmp.Or(m.Usual, c.peers)
	sound := func(r reading) bool { return suspicion(r, usual, c.down) == "" }
	latest := suspicion(m.Recent[0], usual, c.down)

	switch {
	case silent && s.Key == "":
		return api.StateSilent, api.CauseNoKey
	case silent && m.CheckedMs == 0:
		return api.StateSilent, api.CauseNeverChecked
	case silent:
		return api.StateSilent, api.CauseStopped
	case m.stands(m.OutsideMs, s):
		return api.StateOutside, ""
	case m.stands(m.ElsewhereMs, s):
		return api.StateUnconfirmed, api.CauseNotAtSite
	// Wrong clocks may have dated a confirmation in the future.
	case m.ConfirmedMs != 0 && c.nowMs-m.ConfirmedMs <= patience*interval && m.ConfirmedMs-c.nowMs <= clockSlack.Milliseconds():
		return api.StateConfirmed, ""
	case m.NoData > 1: // One check can fail while a commitment is being renewed.
		return api.StateUnconfirmed, api.CauseDataNotProven
	case m.stands(m.MismatchMs, s):
		return api.StateUnconfirmed, api.CauseAddressMismatch
	// A busy machine or link only ever adds delay, so one sound reading outweighs the others.
	case m.Doubted == len(m.Recent) && !slices.ContainsFunc(m.Recent[:], sound):
		return api.StateUnconfirmed, latest
	case overdue || m.Spoiled || c.down.covers(c.nowMs):
		return api.StateUnprovable, api.CauseOutage
	case m.CheckedMs == 0:
		return api.StateSilent, api.CauseNew
	case m.Disputed:
		return api.StateUnprovable, api.CauseDisputed
	case latest != "" || m.NoData > 0:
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

// suspicion says what is wrong with a reading from a server at its site, if anything is.
func suspicion(r, usual reading, down downtime) api.Cause {
	// A farther verifier, picked when the nearest are down, has a longer detour.
	farther := max(1, float64(r.NearKm+nearbyKm)/float64(usual.NearKm+nearbyKm))
	switch excess := float64(r.ExcessKm); {
	case r.Unreachable && !down.covers(r.AtMs): // A verifier that is full does not answer either.
		return api.CauseUnreachable
	case !r.measured():
		return ""
	case excess > (slowestStretch-1)*float64(r.NearKm)+slowestAccessKm:
		return api.CauseTooFar
	case usual.measured() && excess > 2*farther*float64(max(usual.ExcessKm, 0))+2*api.SiteErrorKm:
		return api.CauseSlower
	}
	return ""
}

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
	// leastPeers is how many servers it takes to show what is usual at a position.
	leastPeers = 5
)

// circumstances are what a server's memory is judged in.
type circumstances struct {
	nowMs int64
	down  downtime
	// peers is the usual reading at the server's position, if there is one.
	peers reading
}

// stateOf puts a server in its one state. The first rule that applies decides.
func stateOf(s *server, m memory, c circumstances) (api.ServerState, api.Cause) {
	heardMs := max(m.CheckedMs, s.SinceMs)
	interval := s.intervalAfterMs(heardMs)
	quiet := c.nowMs - heardMs
	overdue := quiet > patience*interval
	silent := overdue && quiet-c.down.between(heardMs, c.nowMs) > patience*interval
	stands := func(proofMs int64) bool { return proofMs != 0 && m.CheckedMs-proofMs <= proofLasts*interval }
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
	case stands(m.OutsideMs):
		return api.StateOutside, ""
	case stands(m.ElsewhereMs):
		return api.StateUnconfirmed, api.CauseNotAtSite
	case m.ConfirmedMs != 0 && c.nowMs-m.ConfirmedMs <= patience*interval:
		return api.StateConfirmed, ""
	case stands(m.MismatchMs):
		return api.StateUnconfirmed, api.CauseAddressMismatch
	// A busy machine or link only ever adds delay, so one sound reading outweighs the others.
	case m.Doubted == len(m.Recent) && !slices.ContainsFunc(m.Recent[:], sound):
		return api.StateUnconfirmed, latest
	case overdue || m.Spoiled || c.down.covers(c.nowMs):
		return api.StateUnprovable, api.CauseOutage
	case m.CheckedMs == 0:
		return api.StateSilent, api.CauseNew
	case latest != "":
		return api.StateUnprovable, api.CauseRechecking
	}
	return api.StateUnprovable, api.CauseFitsSite
}

func flagged(state api.ServerState, cause api.Cause) bool {
	return state != api.StateConfirmed && state != api.StateUnprovable && cause != api.CauseNew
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
	case usual.measured() && excess > 2*farther*float64(max(usual.ExcessKm, 0))+2*siteErrorKm:
		return api.CauseSlower
	}
	return ""
}

// usualReadings returns the median of the latest readings at each position that has enough.
func usualReadings(all []*server, memories map[string]memory) map[api.Point]reading {
	readings := map[api.Point][]reading{}
	for _, s := range all {
		if latest := memories[s.Stamp].Recent[0]; latest.measured() {
			readings[s.Position] = append(readings[s.Position], latest)
		}
	}
	usual := map[api.Point]reading{}
	for position, there := range readings {
		if len(there) >= leastPeers {
			slices.SortFunc(there, func(a, b reading) int { return cmp.Or(a.ExcessKm-b.ExcessKm, a.NearKm-b.NearKm) })
			usual[position] = there[len(there)/2]
		}
	}
	return usual
}

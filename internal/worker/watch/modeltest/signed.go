package modeltest

// This file is the table of docs/statements.md. It leaves no room, and no outage or alert bears on it.

import (
	"slices"

	"regioncheck/api"
)

// Times are how long a statement counts a server in each state.
type Times = map[api.ServerState]int64

// signed returns the state in which a statement counts a moment of an enrolled server.
func (h History) signed(nowMs int64) api.ServerState {
	h = h.until(nowMs)
	switch {
	case h.signedOutside(nowMs):
		return api.StateOutside
	case h.confirmedBy(h.clean, nowMs, Rejected):
		return api.StateConfirmed
	case h.signedUnprovable(nowMs):
		return api.StateUnprovable
	}
	return api.StateSilent
}

// signedOutside gives every REJECTED its own two intervals, whatever follows it but a confirmation.
func (h History) signedOutside(nowMs int64) bool {
	confirmation, _ := h.last(h.confirms)
	return slices.ContainsFunc(h.after(confirmation.AtMs), func(c Check) bool {
		return c.Result == Rejected && c.Asked.Border == h.now().Border && nowMs-c.AtMs <= 2*h.termsAt(c.AtMs).IntervalMs
	})
}

// signedUnprovable follows a last check that proved nothing. That ends with its terms, with a REJECTED, and once it is two of the
// intervals in force old. A longer interval does not bring it back.
func (h History) signedUnprovable(nowMs int64) bool {
	c, found := h.last(h.inForce)
	if !found || h.clean(c) || h.showed(c.AtMs-1, Rejected) {
		return false
	}
	versions := h.since(c.AtMs)
	for i, v := range versions {
		untilMs := nowMs
		if i+1 < len(versions) {
			untilMs = versions[i+1].FromMs
		}
		if !v.same(c.Asked) || untilMs-c.AtMs > 2*v.IntervalMs {
			return false
		}
	}
	return true
}

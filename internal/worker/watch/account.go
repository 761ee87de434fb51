package watch

import (
	"cmp"
	"slices"

	"regioncheck/api"
)

// citation names a verdict.
type citation struct {
	Challenge string `json:"challenge,omitzero"`
	Seq       uint64 `json:"seq,omitzero"`
}

// account adds up one day of one version of a server. Its size does not depend on how often the server is checked, or changes state.
type account struct {
	// FromMs is when it begins. 0.2.0 did not keep it, and had one account for all of an enrolment's versions.
	FromMs    int64      `json:"from_ms,omitzero"`
	Labels    []string   `json:"labels,omitzero"`
	Spans     []span     `json:"spans"`
	Checks    int        `json:"checks,omitzero"`
	Confirmed int        `json:"confirmed,omitzero"`
	Slots     slotCounts `json:"slots,omitzero"`
	// Confirmation is its last.
	Confirmation citation `json:"confirmation,omitzero"`
}

// span is all of a day's time in one state with one cause. Only a flagged one has the fields after Ms.
type span struct {
	State     api.ServerState `json:"state"`
	Cause     api.Cause       `json:"cause,omitzero"`
	Ms        int64           `json:"ms"`
	FromMs    int64           `json:"from_ms,omitzero"`
	ToMs      int64           `json:"to_ms,omitzero"`
	Stretches int             `json:"stretches,omitzero"`
	Cited     citation        `json:"cited,omitzero"`
}

// settle adds the time from c.nowMs until just before toMs, in which the server had no verdict. It reports whether any was confirmed.
func (a *account) settle(s *server, m *memory, c circumstances, toMs int64) (confirmed bool) {
	// A confirmation still holds at the very instant when it lapses, but not for the millisecond that follows.
	// Silence begins with that same millisecond, so that no other state comes between the two.
	m = new(*m)
	if m.CheckedMs == m.ConfirmedMs {
		m.CheckedMs = max(0, m.CheckedMs-1)
	}
	m.ConfirmedMs = max(0, m.ConfirmedMs-1)
	for c.nowMs < toMs {
		state, cause := stateOf(s, m, &c)
		next := min(toMs, nextChange(s, m, &c))
		a.add(state, cause, c.nowMs, next, m)
		c.nowMs, confirmed = next, confirmed || state == api.StateConfirmed
	}
	return confirmed
}

func (a *account) add(state api.ServerState, cause api.Cause, fromMs, toMs int64, m *memory) {
	i := slices.IndexFunc(a.Spans, func(s span) bool { return s.State == state && s.Cause == cause })
	if i < 0 {
		i, a.Spans = len(a.Spans), append(a.Spans, span{State: state, Cause: cause})
	}
	s := &a.Spans[i]
	if s.Ms += toMs - fromMs; !flagged(state, cause) {
		return
	}
	if s.Stretches == 0 {
		s.FromMs = fromMs
	}
	if state == api.StateOutside {
		s.Cited = cmp.Or(s.Cited, m.Rejection)
	} else if s.Stretches == 0 {
		s.Cited = citation{m.Challenge, m.Seq}
	}
	if s.ToMs != fromMs {
		s.Stretches++
	}
	s.ToMs = toMs
}

// nextChange returns a time after c.nowMs before which, with no verdict, the server's state stays as it is.
func nextChange(s *server, m *memory, c *circumstances) int64 {
	next := never
	consider := func(ms int64) {
		if ms > c.nowMs {
			next = min(next, ms)
		}
	}
	consider(m.ConfirmedMs + m.confirmedForMs(s) + 1)
	consider(m.silentAfterMs(s, nil) + 1)
	consider(m.silentAfterMs(s, c.down) + 1)
	if rest := c.down.since(c.nowMs); len(rest) > 0 {
		consider(rest[0].FromMs)
		consider(rest[0].ToMs + 1)
	}
	if !c.down.covers(c.nowMs) {
		consider(m.ConfirmedMs + m.confirmedForMs(s) + c.down.between(m.ConfirmedMs, c.nowMs) + 1)
	}
	return next
}

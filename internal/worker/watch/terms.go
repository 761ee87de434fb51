package watch

// A verdict speaks for a server only under the terms that it was asked under: its enrolment, commitment and border. A
// confirmation ends when one of them does, and lasts for two of the shortest interval that the server has had since.
// What a verdict proves against a server counts under any terms, as carry.go has it.

import (
	"cmp"

	"regioncheck/internal/protocol/record"
)

// inForce reports whether the terms of a verdict of that enrolment are still its server's.
func (f *fold) inForce(s *server, rec *record.Record) bool {
	return f.enrolments[s.Stamp] == s && askedUnder(rec, f.borders[s.Region].since(f.LatestMs)[0], s.Data)
}

// askedUnder takes any commitment if it is given none.
func askedUnder(rec *record.Record, b border, commitment string) bool {
	terms := &rec.Challenge
	return (terms.RegionHash == b.hash || terms.RegionHash == b.undated) && (terms.Data == nil || commitment == "" || terms.Data.String() == commitment)
}

// confirmedForMs is how long its last confirmation lasts, unless its terms end first.
func (m *memory) confirmedForMs(s *server) int64 {
	return patience * min(s.Interval().Milliseconds(), cmp.Or(m.ConfirmedEveryMs, m.intervalMs(s)))
}

// endConfirmation has the server confirmed again.
func (m *memory) endConfirmation(s *server, nowMs int64) {
	if m.ConfirmedMs == 0 || m.TermsEnded {
		return
	}
	if m.TermsEnded = true; nowMs-m.ConfirmedMs <= m.confirmedForMs(s) {
		m.AwaitedMs = m.heardMs(s)
	}
}

// under takes in the border that is in force at a time.
func (m *memory) under(s *server, b border, nowMs int64) {
	if m.ConfirmedIn == [32]byte{} && m.ConfirmedMs >= max(b.fromMs, 1) { // 0.4.0 did not keep it.
		m.ConfirmedIn = b.hash
	}
	if m.ConfirmedIn != b.hash {
		m.endConfirmation(s, nowMs)
	}
	m.reinstate(s, b)
}

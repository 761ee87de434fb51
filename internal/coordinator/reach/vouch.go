package reach

// This file tells verifiers whose UDP or WebSocket is blocked from a coordinator whose own is. Only the first is an outage for agents.

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// vouched is a peer's Sight, and when it was asked for.
type vouched struct {
	askedAt time.Time
	Sight
}

// latest tells of one transport in a verifier's latest test. Neither is set if the test did not try it.
type latest struct{ worked, failed atomic.Bool }

func (l *latest) note(transport string, outcomes []outcome) {
	tried, worked := false, false
	for _, o := range outcomes {
		if strings.HasPrefix(o.Route, transport+"/") {
			tried, worked = true, worked || !isLookup(o.Route) && o.Cause == ""
		}
	}
	l.worked.Store(worked)
	l.failed.Store(tried && !worked)
}

func (v *Verifier) noteLatest(outcomes []outcome) {
	v.overUDP.note(udp, outcomes)
	v.overWebSocket.note(webSocket, outcomes)
}

// AnswersOverUDP reports whether the verifier did so in its latest test.
func (v *Verifier) AnswersOverUDP() bool { return v.overUDP.worked.Load() }

// AnswersOverWebSocket reports whether the verifier did so in its latest test.
func (v *Verifier) AnswersOverWebSocket() bool { return v.overWebSocket.worked.Load() }

// missesATransport is true from the first failure, so that the peers have answered by the second, which a finding waits for.
func (m *Monitor) missesATransport() bool {
	for _, value := range m.verifiers.Range {
		if v := value.(*Verifier); v.overUDP.failed.Load() || v.overWebSocket.failed.Load() {
			return true
		}
	}
	return false
}

// NoUDP reports whether the verifier keeps failing this coordinator's tests over UDP, and answers no other's.
func (m *Monitor) NoUDP(verifier string) bool {
	return m.Verifier(verifier).finding.Load().noUDP && !m.vouchedFor(verifier, func(s *Sight) []string { return s.OverUDP })
}

// NoWebSocket is NoUDP for its WebSocket. A fault that passes a ping may have escaped the others, so they cannot speak against it.
func (m *Monitor) NoWebSocket(verifier string) bool {
	found := m.Verifier(verifier).finding.Load()
	return found.noWebSocket &&
		(slices.ContainsFunc(found.problems, passesAPing) || !m.vouchedFor(verifier, func(s *Sight) []string { return s.OverWebSocket }))
}

func (m *Monitor) vouchedFor(verifier string, answering func(*Sight) []string) bool {
	for _, value := range m.vouching.Range {
		if peer := value.(*vouched); time.Since(peer.askedAt) < answerLife && slices.Contains(answering(&peer.Sight), verifier) {
			return true
		}
	}
	return false
}

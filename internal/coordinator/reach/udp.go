package reach

// This file tells verifiers whose UDP is blocked from a coordinator whose own is. Only the first is an outage for agents.

import (
	"slices"
	"strings"
	"time"
)

// vouched is a peer's Sight.OverUDP.
type vouched struct {
	askedAt   time.Time
	verifiers []string
}

func (v *Verifier) noteUDP(outcomes []outcome) {
	worked := slices.ContainsFunc(outcomes, func(o outcome) bool {
		return strings.HasPrefix(o.Route, udp+"/") && !isLookup(o.Route) && o.Cause == ""
	})
	v.udpWorked.Store(worked)
	v.udpFailed.Store(!worked && len(outcomes) > 0)
}

// AnswersOverUDP reports whether the verifier did so in its latest test.
func (v *Verifier) AnswersOverUDP() bool { return v.udpWorked.Load() }

// missesUDP is true from the first failure, so that the peers have answered by the second, which NoUDP waits for.
func (m *Monitor) missesUDP() bool {
	for _, v := range m.verifiers.Range {
		if v.(*Verifier).udpFailed.Load() {
			return true
		}
	}
	return false
}

// NoUDP reports whether the verifier keeps failing this coordinator's tests over UDP, and answers no other's.
func (m *Monitor) NoUDP(verifier string) bool {
	if !m.Verifier(verifier).finding.Load().noUDP {
		return false
	}
	for _, value := range m.vouching.Range {
		if peer := value.(*vouched); time.Since(peer.askedAt) < answerLife && slices.Contains(peer.verifiers, verifier) {
			return false
		}
	}
	return true
}

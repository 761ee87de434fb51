package prover

// This file decides how much of a challenge is worth doing: when to call its spares, and when to stop the probes.

import (
	"time"

	"regioncheck/internal/protocol/wire"
)

// sparesState says how much a session wants its spares. It only rises.
type sparesState int

const (
	// sparesUncalled: the other verifiers are on time, and none has failed or fallen short.
	sparesUncalled sparesState = iota
	// sparesHedging: a packet had to be repeated. The spares are called, but nothing waits for them, since it was probably only lost.
	sparesHedging
	// sparesNeeded: a verifier has failed, fallen short or missed a repeat too. The session waits for the spares.
	sparesNeeded
)

func (s *Session) needSparesIf(needed bool) {
	if needed {
		s.spares = sparesNeeded
	}
}

// noteTry comes before a packet is sent on a timer. A verifier that misses two may have stalled, which can void its report later.
func (s *Session) noteTry(e *exchange) {
	if e.tries > 0 {
		s.spares = max(s.spares, sparesHedging)
	}
	s.needSparesIf(e.tries > 1 && !e.target.Spare)
}

// waiting reports whether an exchange is that of a spare which is not wanted yet.
func (s *Session) waiting(e *exchange) bool { return e.target.Spare && s.spares == sparesUncalled }

// callSpares greets the spares, if they are wanted and have not been greeted.
func (s *Session) callSpares(now time.Duration) {
	for i := range s.exchanges {
		if e := &s.exchanges[i]; e.target.Spare && !s.waiting(e) && !e.ended && e.tries == 0 && !s.held(i) {
			s.transmit(now, i)
		}
	}
}

// noteProbe takes a probe's status. A deciding verifier that has not had enough by its third probe is marginal at best.
func (s *Session) noteProbe(e *exchange, probe *wire.Packet) {
	e.progress = probe.Progress
	short := probe.Progress == wire.Short || probe.Progress == wire.Open && probe.Number > 2
	s.needSparesIf(short && e.deciding())
}

func (s *Session) noteReport(e *exchange, report *wire.Report) {
	if s.allowance > 0 && report.Status.Timed() && report.RTT <= micros(e.target.NeededMicros) {
		s.met.Add(1)
	}
	s.needSparesIf(!report.Status.Timed() || e.deciding() && report.RTT > micros(e.target.NeededMicros))
}

func (e *exchange) deciding() bool { return e.target.NeededMicros > 0 }

// settled reports whether more probes would not change what the verifier does for the proof.
func (e *exchange) settled() bool {
	const warmProbes = 8 // after which a slow prover gets little faster
	return e.ended || e.progress == wire.Enough || e.progress == wire.Short && e.answered >= warmProbes
}

// stops reports whether the exchange's latest answer should be its last.
func (s *Session) stops(e *exchange) bool {
	switch {
	case e.progress == wire.NoProgress || e.answered < 2:
		return false
	case s.allowance > 0: // Exchanges that take turns share it.
		return s.met.Load() >= 2 || e.last-s.began >= s.allowance
	case e.target.Probes > 0:
		// Once the proof falls short, any disc may be the one that bounds max_km_outside.
		return int(e.answered) >= e.target.Probes && (s.spares != sparesNeeded || e.answered >= wire.UsualProbes)
	}
	for i := range s.exchanges {
		if other := &s.exchanges[i]; other.deciding() && !other.settled() {
			return false
		}
	}
	return e.deciding()
}

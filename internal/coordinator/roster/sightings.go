package roster

import "time"

// An answer shows a loss only if that is longer than its call's round trip, so a near coordinator sees what a far one cannot.
// It therefore tells the verifier, which counts the loss as a stall. Every verdict waits for the verifier's answer to a roll
// call, and that answer carries the stall to whichever coordinator judges.
//
// The coordinator's own clock may be the one that is wrong, and must then void nothing at the others. So it first waits for
// the next beats of the other verifiers. A gain of its own would have made them all later by as much.

// A sighting is a loss that one answer has shown. The zero sighting is none.
type sighting struct {
	at    time.Duration // on the coordinator's raw clock
	clock time.Duration // in the answer
	loss  time.Duration // the least that it can be
}

// sightings are those of one run of a verifier. They are guarded by roster.mu.
type sightings struct {
	// first and latest have yet to be settled. A slow clock renews the latest faster than others can bear witness.
	first, latest sighting
	// settledUntil is the clock of the last that was.
	settledUntil time.Duration
}

// hearClock takes a reading as bracket.hear does. The caller holds roster.mu.
func (m *Member) hearClock(at, clock, trip time.Duration) (lost bool) {
	usualTrip := m.Lag()
	m.gains.hearGain(at, clock, trip, usualTrip)
	if !m.bracket.hear(at, clock, trip, usualTrip) {
		return false
	}
	s := &m.sightings
	s.latest = sighting{at: at, clock: max(clock, s.latest.clock), loss: m.bracket.excess - trip}
	if s.first.at == 0 {
		s.first = s.latest
	}
	return true
}

// settleSightings tells verifiers of the losses that have proved to be theirs. The caller holds r.mu.
func (r *Roster) settleSightings(now time.Duration) {
	for _, m := range r.members {
		switch s := &m.sightings; {
		case s.first.at == 0:
		case r.raw()-s.latest.at > findingLife: // No challenge from before it is left.
			*s = sightings{settledUntil: s.settledUntil}
		case r.othersEscaped(s.latest):
			m.settle(s.latest, now)
			*s = sightings{settledUntil: s.settledUntil}
		case r.othersEscaped(s.first):
			m.settle(s.first, now)
			s.first = s.latest
		}
	}
}

// othersEscaped reports whether enough clocks have been heard since a sighting, and had not lost half as much.
func (r *Roster) othersEscaped(s sighting) bool {
	return r.witnessed(func(b *bracket) bool { return b.heardAt > s.at && b.excess < s.loss/2 && b.mayWitness(b.heardAt) })
}

func (m *Member) settle(s sighting, now time.Duration) {
	m.sightings.settledUntil = max(m.sightings.settledUntil, s.clock)
	m.change(func(v *view) { v.slowUntil = max(v.slowUntil, s.clock) })
	for _, stream := range m.streams {
		stream.voidUntil = m.sightings.settledUntil
	}
	m.call(now)
}

// LossInDispute reports whether all that is known against the verifier's clock, since a Lease gave issuedClock, is a loss
// that may be a gain of this coordinator's.
func (m *Member) LossInDispute(issuedClock time.Duration) bool {
	v := m.view.Load()
	return v.sightedUntil > issuedClock && v.slowUntil <= issuedClock && !v.slow
}

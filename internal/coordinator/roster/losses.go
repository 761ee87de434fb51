package roster

import (
	"slices"
	"time"
)

// A bracket shows that a verifier's clock loses on the coordinator's, and not which of them is wrong. This file decides
// that by the other clocks, and takes in what other coordinators have proven.

// ownEvidence is how long a coordinator must have followed most clocks before it trusts them against another's doubt.
const ownEvidence = 10 * time.Second

// Losses are proven losses of time.
type Losses struct {
	// Verifiers have lost time while most other clocks kept pace with a coordinator's. No coordinator may use them.
	Verifiers []string
	// Fleet says that most clocks have lost on a coordinator's. That one's may be fast, so it binds only a coordinator
	// that has yet to see for itself.
	Fleet bool
}

// countClocks counts the sentinels that are present, and those of them that pass a test. The caller holds r.mu.
func (r *Roster) countClocks(test func(*Member) bool) (passed, present int) {
	for _, m := range r.sentinels {
		if !m.view.Load().present {
			continue
		}
		present++
		if test(m) {
			passed++
		}
	}
	return passed, present
}

// witnessed reports whether at least half of the clocks pass a test. The caller holds r.mu.
func (r *Roster) witnessed(test func(*bracket) bool) bool {
	witnesses, present := r.countClocks(func(m *Member) bool { return test(&m.bracket) })
	return witnesses > 0 && 2*witnesses >= present
}

// weighLosses says who is at fault for each clock that is losing. The caller holds r.mu.
func (r *Roster) weighLosses() {
	now := r.raw()
	losing, present := r.countClocks(func(m *Member) bool { return m.bracket.losing })
	gaining, _ := r.countClocks(func(m *Member) bool { return m.gains.losing })
	clean, _ := r.countClocks(func(m *Member) bool { return m.bracket.cleanFor(ownEvidence, now) })
	if present > 0 {
		r.fleetClock.proven = 2*losing > present
		r.fleetClock.outrun = 2*gaining > present
	}
	r.fleetClock.accused = r.heeded.Fleet && 2*clean <= present
	r.noteFleetClock("verifiers_proven_slow", losing, "verifiers_proven_fast", gaining, "by_another_account", r.fleetClock.accused)

	for _, m := range r.members {
		m.bracket.steady = m.gauges.slow()
		switch {
		case !m.bracket.losing:
			m.provenSlow = false
		case !m.provenSlow:
			m.provenSlow = r.witnessed(func(b *bracket) bool { return b.keptPaceAfter(m.bracket.losingSince) })
		}
		r.noteClock(m, "proven_here", m.provenSlow)
	}
}

// Heed takes the losses that any coordinator has proven, in place of those that it was given before.
func (r *Roster) Heed(losses Losses) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heeded = losses
	r.weighLosses()
}

// Proven returns the losses of which this roster has had a proof in the last span.
func (r *Roster) Proven(span time.Duration) (losses Losses) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.raw()
	for _, m := range r.members {
		if !m.bracket.losing || now-m.bracket.proofs[0] > span {
			continue
		}
		losses.Fleet = r.fleetClock.proven
		if m.provenSlow && r.ClockDoubt(0) == nil { // A coordinator whose own clock may be fast accuses nobody.
			losses.Verifiers = append(losses.Verifiers, m.name)
		}
	}
	return losses
}

// KeepsTime reports whether the roster has followed a verifier's clock for long enough to clear it, and found nothing.
func (r *Roster) KeepsTime(verifier string) bool {
	m := r.Member(verifier)
	r.mu.Lock()
	defer r.mu.Unlock()
	return !m.bracket.losing && !m.bracket.mayBeCreeping() && !m.gauges.slow() && m.bracket.cleanFor(firstHold, r.raw())
}

// slow reports whether anything is known against the member's clock. The caller holds roster.mu.
func (m *Member) slow() bool {
	return m.gauges.slow() || m.provenSlow || slices.Contains(m.roster.heeded.Verifiers, m.name)
}

// SlowClock reports whether the verifier is set aside for its clock.
func (m *Member) SlowClock() bool { return m.view.Load().slow }

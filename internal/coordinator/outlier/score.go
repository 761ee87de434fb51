// Package outlier finds the verifiers that are up, but do their work badly: they stall, come and go, or answer late.
//
// Each such lapse makes a verifier a suspect for a while, and for twice as long at each relapse. Challenges avoid a suspect
// where other verifiers do as well. Nothing here reaches the judge, so a wrong finding cannot make a verdict wrong. Nothing
// that a prover does, such as leaving a report out, is a lapse.
package outlier

import (
	"sync/atomic"
	"time"

	"regioncheck/internal/protocol/beat"
)

// A Lapse is why a verifier is a suspect.
type Lapse string

// The lapses.
const (
	Stalled Lapse = "stalled"
	Absent  Lapse = "absent"  // it went down or restarted
	Lagging Lapse = "lagging" // its link to this coordinator is slower than its distance explains
	Late    Lapse = "late"    // verdicts have had to go on without its reports
)

const (
	firstPenalty, longestPenalty = 6 * time.Second, 96 * time.Second
	// Lapses that are less than oneEpisode apart are one relapse.
	oneEpisode = 500 * time.Millisecond
	// It is a lapse if over one in lateShare of the reports between two looks were late, and at least leastLate.
	lateShare, leastLate = 5, 2
	// A report that counted vouches for the verifier's routes for vouchesFor. That is less than their tests need to find a fault.
	vouchesFor = 3 * time.Second
)

// A Score is what one coordinator has against one verifier.
//
// It is sound, a suspect until some time, or on parole for twice as long after that. A lapse in either of the last two
// doubles the penalty. Any goroutine may call its exported methods. The rest belongs to the one that calls Look.
type Score struct {
	suspect       atomic.Bool
	counted, late atomic.Int32 // reports since the last look
	// vouched says that a report has lately counted. Otherwise trial lets one challenge find out whether one would.
	vouched, trial atomic.Bool

	last      sighting
	lapse     Lapse
	lapsedAt  time.Time
	penalty   time.Duration
	countedAt time.Time
	triedAt   time.Time
	// It was last found not to lag with that lag, at that time.
	clearedLag time.Duration
	clearedAt  time.Time
}

type sighting struct {
	beat.Status
	up bool
}

// Suspect reports whether challenges should avoid the verifier.
func (s *Score) Suspect() bool { return s.suspect.Load() }

// Counted notes a report that counted in a verdict.
func (s *Score) Counted() { s.counted.Add(1) }

// WasLate notes a report that a verdict did not wait for.
func (s *Score) WasLate() { s.late.Add(1) }

// MayReachProvers is for a verifier that does not answer this coordinator's tests. It reports whether a challenge may name it
// all the same, because provers have lately reached it, or because it is time for a Trial.
func (s *Score) MayReachProvers() bool { return s.vouched.Load() || s.trial.Load() }

// Trial notes that a challenge has named it on the word of MayReachProvers.
func (s *Score) Trial() { s.trial.Store(false) }

// see takes in all that has happened since the last look.
func (s *Score) see(now time.Time, seen sighting, lagging bool) {
	counted, late := s.counted.Swap(0), s.late.Swap(0)
	s.vouch(now, counted > 0)
	last := s.last
	s.last = seen
	switch {
	case !last.up && seen.up && s.lapse == Absent:
		s.lapsedAt = now // The penalty runs from its return.
	case !last.up || last.Stopping:
	case !seen.up || seen.Run != last.Run:
		s.penalize(now, Absent)
	case seen.StalledUntil > last.StalledUntil:
		s.penalize(now, Stalled)
	case lagging:
		s.penalize(now, Lagging)
	case late >= leastLate && lateShare*late > counted+late:
		s.penalize(now, Late)
	case now.Sub(s.lapsedAt) > 3*s.penalty:
		s.lapse, s.penalty = "", 0
	}
}

func (s *Score) penalize(now time.Time, lapse Lapse) {
	if now.Sub(s.lapsedAt) > oneEpisode {
		s.penalty = min(max(2*s.penalty, firstPenalty), longestPenalty)
	}
	s.lapse, s.lapsedAt = lapse, now
}

// penaltyAt is the whole of the penalty that it is serving, or 0.
func (s *Score) penaltyAt(now time.Time) time.Duration {
	if now.Sub(s.lapsedAt) >= s.penalty {
		return 0
	}
	return s.penalty
}

func (s *Score) vouch(now time.Time, counted bool) {
	if counted {
		s.countedAt = now
	}
	s.vouched.Store(now.Sub(s.countedAt) < vouchesFor)
	if now.Sub(s.triedAt) >= vouchesFor {
		s.triedAt = now
		s.trial.Store(true)
	}
}

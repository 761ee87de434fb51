package verifier

// A patient pass buys probes until its round trip is met or its time is up. Jitter only ever adds to a round trip, so the
// second fastest of many is nearer to the link's own. The bound stays as true: see journal/ordinary-links.md.

import (
	"time"

	"regioncheck/internal/protocol/wire"
)

// More probes narrow a gap that comes of jitter. They leave a proxy's, since TCP is timed with each of them too. So an exchange
// goes on while its gap is over wideGap: for its pass's patience, or else for gapBudget. See journal/checking-again.md.
const (
	wideGap   = 5 * time.Millisecond
	gapBudget = 400 * time.Millisecond
)

// hasWideGap is false unless TCP is timed.
func (x *exchange) hasWideGap() bool {
	if x.tcpMicros == 0 {
		return false
	}
	_, second := x.fastestTwo()
	return second-time.Duration(x.tcpMicros)*time.Microsecond > wideGap
}

// patient is false once the verifier has been too busy.
func (x *exchange) patient() bool { return x.pass.Patience > 0 && x.spare && x.data == nil }

// fits reports whether one more probe should end within so long of the exchange's beginning.
func (x *exchange) fits(budget time.Duration) bool {
	spent := x.probes[x.answered-1].arrived - x.began
	return spent+spent/time.Duration(x.answered) <= budget
}

// enoughPatience is enough for a patient exchange. That always has the budget of any other, for which its pass's round
// trip may be too generous: a prover that near may be CONFIRMED.
func (x *exchange) enoughPatience(budget time.Duration, stopped bool) bool {
	switch {
	case x.answered >= wire.MaxWanted:
		return true
	case x.answered < wire.UsualProbes, x.fits(budget):
		return false
	case stopped, !x.fits(x.pass.Patience):
		return true
	case x.pass.TimeTCP && x.answered < wire.MaxProbes, x.hasWideGap(): // Its jitter would be taken for a gap.
		return false
	}
	return x.pass.Needed > 0 && x.compare(0, 0) == wire.Enough
}

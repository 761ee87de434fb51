package roster

import "time"

// The gauges of drift.go find a steady loss soon, but they weigh delays, so a pattern that looks like noise escapes them.
// A bracket proves a loss, in any pattern. The clock in an answer was read after the call was sent, and before the answer
// was heard. So its lag behind the coordinator's clock lies between two bounds, whatever the route did. If a lower bound
// passes an earlier upper bound, that clock has lost time. No delay can fake this, but it shows only a loss of more than a
// round trip.
//
// Every verdict waits for such an answer, and any loss that it shows voids the verifier's earlier passes. A loss of over
// lossSlack is also a proof against the clock. One pause can give one of those, so a clock is losing once it has given several.

const (
	// fairLoss is the share of the time that a good clock may lose, and lossSlack what it may lose besides.
	fairLoss, lossSlack = 0.0015, 5 * time.Millisecond
	// readingSlack allows for the steps of both clocks, and for cores whose counters differ.
	readingSlack = 100 * time.Microsecond
	// A clock is losing after proofsToBlame proofs within proofSpan.
	proofsToBlame, proofSpan = 3, time.Minute
	// That ends once it has been followed for firstHold with no proof. A clock that was losing before needs proofSpan.
	firstHold = 20 * time.Second
	// A clock bears witness for the coordinator's once the two have kept pace for witnessSpan.
	witnessSpan = 5 * time.Second
	// answerLife is a little more than the time between two calls of a resting verifier.
	answerLife = 6 * quickEvery
)

// A bracket follows one verifier's clock. It is guarded by roster.mu, and its times are on the coordinator's raw clock.
type bracket struct {
	// These are of the current run, since its start or its last proof. They are unset while following is false.
	following  bool
	since      time.Duration
	ceiling    sample        // the upper bound on the lag that is tightest now
	answeredAt time.Duration // when a lower bound was last compared with it
	suspect    bool          // the last beat lagged by so much that a call may show a loss

	proofs      [proofsToBlame]time.Duration // the newest is first, and 0 is none
	losing      bool
	losingSince time.Duration
	hold        time.Duration
}

// mostSince returns the most raw time that can have passed since a round. Rounds are on the monotonic clock, which a time
// daemon may slow by a tenth.
func mostSince(round, now time.Duration) time.Duration { return (now - round) * 9 / 8 }

// hear takes a reading of the clock, and reports whether it shows a loss. trip is the most time that can have passed since
// a call that it answers, or never. usualTrip is what such calls take.
func (b *bracket) hear(at, clock, trip, usualTrip time.Duration) (lost bool) {
	beat := sample{at, at - clock}
	if !b.following {
		b.follow(beat)
	}
	if clock < b.ceiling.at-b.ceiling.lag { // It was overtaken, so a gain since would look like a loss.
		return false
	}
	excess := beat.lag - b.ceiling.lag - time.Duration(fairLoss*float64(at-b.ceiling.at))
	b.suspect = excess-readingSlack > usualTrip
	switch {
	case excess <= 0:
		b.ceiling = beat
	case excess-lossSlack > trip:
		b.noteProof(at)
		b.follow(beat)
	}
	if trip != never {
		b.answeredAt = at
		b.losing = b.losing && !b.cleanFor(b.hold, at)
	}
	return excess-readingSlack > trip
}

func (b *bracket) follow(from sample) {
	b.following = true
	b.since = from.at
	b.answeredAt = from.at
	b.ceiling = from
}

func (b *bracket) noteProof(at time.Duration) {
	copy(b.proofs[1:], b.proofs[:])
	b.proofs[0] = at
	if oldest := b.proofs[proofsToBlame-1]; b.losing || oldest == 0 || at-oldest > proofSpan {
		return
	}
	b.losing = true
	b.losingSince = at
	if b.hold == 0 {
		b.hold = firstHold
	} else {
		b.hold = proofSpan
	}
}

// restart forgets the readings of an earlier run, but not what they showed: the machine is the same.
func (b *bracket) restart() { b.following = false }

// cleanFor reports whether the clock has been followed for so long, and until lately, with no proof against it.
func (b *bracket) cleanFor(span, now time.Duration) bool {
	return b.answeredAt-b.since >= span && now-b.answeredAt < answerLife
}

// keptPaceAfter reports whether the clock has been seen to keep pace with the coordinator's until after that time.
func (b *bracket) keptPaceAfter(t time.Duration) bool {
	noProof := b.proofs[0] == 0 || b.ceiling.at-b.proofs[0] > proofSpan
	return noProof && !b.losing && b.ceiling.at > t && b.ceiling.at-b.since >= witnessSpan
}

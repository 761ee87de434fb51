package roster

import "time"

// The gauges of drift.go find a steady loss soon, but they weigh delays, so a pattern that looks like noise escapes them.
// A bracket proves a loss, in any pattern. The clock in an answer was read after the call was sent, and before the answer
// was heard. So its lag behind the coordinator's clock lies between two bounds, whatever the route did. If a lower bound
// passes an earlier upper bound, that clock has lost time. No delay can fake this, but it shows only a loss of more than a
// round trip.
//
// Every verdict waits for such an answer, and any loss that it shows voids the verifier's earlier passes. A loss of over
// lossSlack is also a proof against the clock. One pause can give one of those, and the roll call voids what that has
// touched, so a clock is losing once it has given several. But a loss that has crept in, over a long time, came in parts that
// were too small for any roll call to see. One proof of that is enough.
//
// With every lag negated, a bracket proves in the same way that a clock gains.

const (
	// fairLoss is the share of the time that a good clock may lose, and lossSlack what it may lose besides.
	fairLoss, lossSlack = 0.0015, 5 * time.Millisecond
	// readingSlack allows for the steps of both clocks, and for cores whose counters differ.
	readingSlack = 100 * time.Microsecond
	// A clock is losing after proofsToBlame proofs within proofSpan.
	proofsToBlame, proofSpan = 3, time.Minute
	// It is also losing after one proof of a loss that took over creepSpan. A good clock renews its ceiling sooner.
	creepSpan = 10 * time.Second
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
	heardAt    time.Duration // the last reading
	excess     time.Duration // the most that it can then have lost unfairly since the ceiling

	proofs      [proofsToBlame]time.Duration // the newest is first, and 0 is none
	losing      bool
	losingSince time.Duration
	hold        time.Duration
	crept       bool // one of the proofs that made or kept it losing had crept in
	// steady says that the gauges have found the clock slow. A loss that creeps in is then theirs to follow.
	steady bool
}

// mostSince returns the most raw time that can have passed since a round. Rounds are on the monotonic clock, which a time
// daemon may slow by a tenth.
func mostSince(round, now time.Duration) time.Duration { return (now - round) * 9 / 8 }

// hear takes a reading of the clock, and reports whether it shows a loss. trip is the most time that can have passed since
// a call that it answers, or never. usualTrip is what such calls take.
func (b *bracket) hear(at, clock, trip, usualTrip time.Duration) (lost bool) {
	if b.following && clock < b.ceiling.at-b.ceiling.lag { // It was overtaken, so a gain since would look like a loss.
		return false
	}
	b.compare(sample{at, at - clock}, trip, usualTrip)
	b.suspect = b.excess-readingSlack > usualTrip
	return b.excess-readingSlack > trip
}

// hearGain is hear for a bracket that proves gains, which only answers can.
func (b *bracket) hearGain(at, clock, trip, usualTrip time.Duration) {
	if trip != never {
		b.compare(sample{at, clock - at + trip}, trip, usualTrip)
	}
}

// compare takes an upper bound on the lag, which is at most trip over the lower one.
func (b *bracket) compare(upper sample, trip, usualTrip time.Duration) {
	if !b.following {
		b.follow(upper)
	}
	took, rise := upper.at-b.ceiling.at, upper.lag-b.ceiling.lag
	b.heardAt = upper.at
	b.excess = rise - time.Duration(fairLoss*float64(took))
	switch {
	case b.excess <= 0:
		b.ceiling = upper
	case b.excess-lossSlack > trip:
		ran := took - rise // The time for which it stood still is left out.
		b.noteProof(upper.at, ran > creepSpan && !b.steady, usualTrip)
		b.follow(upper)
	}
	if trip == never {
		return
	}
	b.answeredAt = upper.at
	if b.losing && b.mended(upper.at) {
		b.losing = false
		b.crept = false
	}
}

func (b *bracket) follow(from sample) {
	b.following = true
	b.since = from.at
	b.answeredAt = from.at
	b.ceiling = from
}

func (b *bracket) noteProof(at time.Duration, crept bool, usualTrip time.Duration) {
	copy(b.proofs[1:], b.proofs[:])
	b.proofs[0] = at
	oldest := b.proofs[proofsToBlame-1]
	often := oldest != 0 && at-oldest <= proofSpan
	if !b.losing && (often || crept) {
		b.losing = true
		b.losingSince = at
		if b.hold == 0 {
			b.hold = firstHold
		} else {
			b.hold = proofSpan
		}
	}
	if crept {
		// Spells that no roll call sees, and that lose twice the fair share, are at most this far apart.
		apart := time.Duration(float64(min(usualTrip, answerLimit)) / (2 * fairLoss))
		b.hold = max(b.hold, apart)
		b.crept = true
	}
}

// mended reports whether a clock that is losing has kept time for long enough. The next proof of a creeping loss may be
// minutes away, so such a clock must also have lost no more than is fair.
func (b *bracket) mended(now time.Duration) bool {
	return b.cleanFor(b.hold, now) && (!b.crept || b.ceiling.at-b.since >= b.hold)
}

// restart forgets the readings of an earlier run, but not what they showed: the machine is the same.
func (b *bracket) restart() { b.following = false }

// cleanFor reports whether the clock has been followed for so long, and until lately, with no proof against it.
func (b *bracket) cleanFor(span, now time.Duration) bool {
	return b.answeredAt-b.since >= span && now-b.answeredAt < answerLife
}

// keptPaceAfter reports whether the clock has been seen to keep pace with the coordinator's until after that time.
func (b *bracket) keptPaceAfter(t time.Duration) bool {
	return b.ceiling.at > t && b.mayWitness(b.ceiling.at)
}

// mayWitness reports whether the clock had by then been followed for a while, with no proof against it.
func (b *bracket) mayWitness(at time.Duration) bool {
	noProof := b.proofs[0] == 0 || at-b.proofs[0] > proofSpan
	return noProof && !b.losing && at-b.since >= witnessSpan
}

// mayBeCreeping reports whether the lag has for a long time been higher than is fair. A longer route also does that.
func (b *bracket) mayBeCreeping() bool { return b.heardAt-b.ceiling.at > creepSpan }
